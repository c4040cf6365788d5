"""The steps that the job's first run had under DDP, which every later run on its folder keeps.

A framework counts its place in the data, its schedule and its end in one rank's batches. Those mean
something else with other ranks, so a rerun on another number of replicas changes only the speed.
"""

from typing import NamedTuple

from firstfault.torch import RefusalError


class Layout(NamedTuple):
    ranks: int
    batch_size: int  # 0 if a batch sampler has no fixed one
    accumulated: int  # batches of one rank, in a step
    samples: int

    def __str__(self) -> str:
        return (
            f"{self.ranks} ranks with a batch size of {self.batch_size} and {self.accumulated} "
            f"accumulated batches, over {self.samples} samples"
        )

    def check_goes_on_as(self, first: "Layout") -> None:
        """The script may have derived its batch size or its accumulation from its ranks."""
        is_derived = self.ranks != first.ranks and 0 < self._step_size == first._step_size
        if self.samples != first.samples or not (self[1:] == first[1:] or is_derived):
            raise RefusalError(
                f"this folder's job began as {first}, and the script now asks for {self}, so "
                "samples would be skipped or repeated; put that back, or resume from the "
                "framework's own checkpoint in a new folder"
            )

    @property
    def _step_size(self) -> int:
        return self.ranks * self.batch_size * self.accumulated
