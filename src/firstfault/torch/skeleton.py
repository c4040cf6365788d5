"""State is a skeleton plus tensors.

The skeleton is a pickle of everything but the tensors' bytes, so containers, key order and shared
references come back as they were. Loading one builds only plain data, and the classes that the
script has given to `torch.serialization.add_safe_globals`, as a weights-only load does. It is not
`torch.save`, because that cannot read into tensors that already exist.
"""

import io
import pickle
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import torch

PROTOCOL = 4  # from 5 on, NumPy's arrays need one more global, for no gain here

_PLAIN = {
    "builtins": {
        "bytearray",
        "complex",
        "dict",
        "float",
        "int",
        "list",
        "range",
        "set",
        "slice",
        "tuple",
    },
    "collections": {"Counter", "OrderedDict", "defaultdict", "deque"},
    "numpy": {"dtype", "ndarray"},
    "numpy.core.multiarray": {"_reconstruct", "scalar"},
    "numpy._core.multiarray": {"_reconstruct", "scalar"},
    "torch": {"Size", "device"},
    "torch.distributed.tensor.placement_types": {"Partial", "Replicate", "Shard", "_StridedShard"},
    __name__: {"_sparse", "_distributed"},
}

_COMMON = frozenset([torch.Tensor, torch.nn.Parameter, type(None)])
_REAL = torch.float32, torch.bfloat16, torch.float16
_FEW_ELEMENTS = 1 << 14

MeshKey = tuple[object, ...]


class NotPlainError(ValueError):
    """The state holds something that no other process could safely rebuild."""


def split(tree: object) -> tuple[bytes, list[torch.Tensor]]:
    """The tensors are the tree's own, not copies. Those that are one in memory are listed once."""
    file = io.BytesIO()
    pickler = _Splitter(file)
    try:
        pickler.dump(tree)
    except (pickle.PicklingError, AttributeError, TypeError) as error:
        raise NotPlainError(str(error)) from None
    return file.getvalue(), pickler.tensors


def rebuild(skeleton: bytes, tensors: Sequence[torch.Tensor], like: object = None) -> Any:
    """A DTensor comes back on the device mesh that has the same ranks among those in `like`."""
    meshes = {_key(leaf.device_mesh): leaf.device_mesh for _, leaf in leaves(like) if _is_d(leaf)}
    return _Rebuilder(skeleton, tensors, meshes).load()


def leaves(tree: object, path: str = "") -> Iterator[tuple[str, Any]]:
    """Each value that is no container, with a name that does not depend on the keys' order."""
    if type(tree) in _COMMON:
        yield path, tree
    elif isinstance(tree, Mapping) and tree:
        for key, value in tree.items():
            yield from leaves(value, f"{path}[{key!r}]" if path else str(key))
    elif isinstance(tree, list | tuple | deque) and tree:
        for index, value in enumerate(tree):
            yield from leaves(value, f"{path}[{index}]")
    else:
        yield path, tree


def local(tensor: torch.Tensor) -> torch.Tensor:
    """The part of a tensor that this rank holds."""
    return tensor if type(tensor) in _COMMON or not _is_d(tensor) else tensor._local_tensor


def place_gradient(parameter: torch.Tensor) -> None:
    """As its parameter is. Tensor parallelism can leave a shard's gradient whole, or partial."""
    gradient = parameter.grad
    if _is_d(gradient) and gradient.placements != parameter.placements:
        parameter.grad = gradient.redistribute(placements=parameter.placements)


def identity(tensor: torch.Tensor) -> tuple[object, ...]:
    """Equal for two dense tensors only if they are the same elements of memory."""
    return tensor.data_ptr(), tensor.device, tensor.dtype, tuple(tensor.shape), tensor.stride()


def is_dense(value: object) -> bool:
    """A subclass that does its own dispatch, as DTensor does, has no bytes of its own."""
    if not isinstance(value, torch.Tensor):
        return False
    has_bytes = type(value) in _COMMON or (
        type(value).__torch_dispatch__ is torch.Tensor.__torch_dispatch__
        and not torch.nn.parameter.is_lazy(value)
    )
    return has_bytes and value.layout == torch.strided and not (value.is_quantized or value.is_meta)


def has_content(tensor: torch.Tensor) -> bool:
    """As `any`, which takes a CPU three to five times as long."""
    is_plain = type(tensor) in _COMMON and tensor.dtype in _REAL and tensor.layout == torch.strided
    if is_plain and tensor.is_cpu and tensor.numel() > _FEW_ELEMENTS and tensor.is_contiguous():
        return any(tensor.detach().aminmax())
    return bool(tensor.any())


def are_finite(tensors: Iterable[torch.Tensor]) -> bool:
    """One pass, with no temporary as large as a tensor, and no sum that could overflow."""
    bounds = []
    for tensor in tensors:
        values = tensor._values() if tensor.is_sparse else local(tensor).detach()
        real = torch.view_as_real(values.resolve_conj()) if values.is_complex() else values
        if real.numel() and real.is_floating_point():
            bounds += (real.float() if real.element_size() == 1 else real).aminmax()
    devices = {bound.device for bound in bounds}
    stacks = (torch.stack([b for b in bounds if b.device == device]) for device in devices)
    return all(stack.isfinite().all() for stack in stacks)


class _Splitter(pickle.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, PROTOCOL)
        self.tensors: list[torch.Tensor] = []
        self._indices: dict[object, int] = {}

    def persistent_id(self, value: Any) -> int | None:
        if not is_dense(value):
            return None
        index = self._indices.setdefault(identity(value), len(self.tensors))
        if index == len(self.tensors):
            self.tensors.append(value.detach())
        return index

    def reducer_override(self, value: Any) -> Any:
        if not isinstance(value, torch.Tensor):
            return NotImplemented
        if _is_d(value):
            layout = value.placements, value.shape, value.stride()
            return _distributed, (_key(value.device_mesh), local(value), *layout)
        if value.is_sparse:
            parts = value._indices(), value._values()
            return _sparse, (*parts, value.shape, value.is_coalesced())
        raise TypeError(f"a {type(value).__name__} on {value.device} has no plain bytes to copy")


class _Rebuilder(pickle.Unpickler):
    def __init__(
        self, skeleton: bytes, tensors: Sequence[torch.Tensor], meshes: Mapping[MeshKey, Any]
    ) -> None:
        super().__init__(io.BytesIO(skeleton))
        self._tensors, self._meshes = tensors, meshes

    def persistent_load(self, index: Any) -> torch.Tensor:
        return self._tensors[index]

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _distributed.__name__):
            return self._on_own_mesh
        is_dtype = module == "torch" and isinstance(vars(torch).get(name), torch.dtype)
        if is_dtype or name in _PLAIN.get(module, ()):
            return super().find_class(module, name)
        for entry in torch.serialization.get_safe_globals():
            allowed: Callable[..., Any] = entry[0] if isinstance(entry, tuple) else entry
            if (allowed.__module__, allowed.__qualname__) == (module, name):
                return allowed
        raise NotPlainError(
            f"{module}.{name} is not plain data; if it is safe to unpickle, give it to "
            "torch.serialization.add_safe_globals"
        )

    def _on_own_mesh(self, key: MeshKey, *parts: Any) -> torch.Tensor:
        if key not in self._meshes:
            raise ValueError(f"it is sharded over a device mesh that this script lacks: {key}")
        return _distributed(self._meshes[key], *parts)


# Checkpoints name these two functions.


def _sparse(indices: torch.Tensor, values: torch.Tensor, size: Any, coalesced: bool) -> Any:
    return torch.sparse_coo_tensor(
        indices, values, size, is_coalesced=coalesced, check_invariants=True
    )


def _distributed(mesh: Any, part: torch.Tensor, placements: Any, shape: Any, stride: Any) -> Any:
    from torch.distributed.tensor import DTensor

    whole = DTensor.from_local(part, mesh, placements, shape=shape, stride=stride)
    whole._local_tensor = part  # in place of a view, whose strides may differ where a size is 1
    return whole


def _is_d(value: object) -> bool:
    """Whether it is a DTensor, which takes a second to import, so only the script does that."""
    if type(value) in _COMMON:  # a step asks a dozen times about each tensor
        return False
    kind = getattr(sys.modules.get("torch.distributed.tensor"), "DTensor", None)
    return kind is not None and isinstance(value, kind)


def _key(mesh: Any) -> MeshKey:
    return mesh.mesh_dim_names, tuple(mesh.shape), tuple(mesh.mesh.flatten().tolist())
