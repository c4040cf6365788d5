"""Two nodes of two ranks have different values of `--role`.

ROLE_RANK and ROLE_WORLD_SIZE must be what torchrun gives. --control: both have the same role.
"""

from kit import CONTROL, SetUpFailed, free_ports, main, status_of

RANK = 'echo "$RANK:$ROLE_NAME:$ROLE_RANK/$ROLE_WORLD_SIZE" >>"$1"'


def show(bench):
    seen = {}
    for name, launcher in (("torchrun", ["torchrun"]), ("firstfault", ["firstfault", "run"])):
        flags = ["--nnodes", 2, "--nproc-per-node", 2, "--master-port", free_ports(1)]
        nodes = [
            bench.start(f"{name}.log", *launcher, *flags, "--node-rank", node, "--role", role,
                        "--no-python", "sh", "-c", RANK, "rank", name)
            for node, role in enumerate(["trainer", "trainer" if CONTROL else "evaluator"])
        ]  # fmt: skip
        if (
            status_of(nodes[1], 70)
            and name == "firstfault"
            and "--role" in bench.read(f"{name}.log")
        ):
            return False, "the node whose role differs was refused"
        if [status_of(node, 10) for node in nodes] != [0, 0]:
            raise SetUpFailed(f"{name} failed")
        seen[name] = sorted(bench.read(name).split())
    return seen["torchrun"] != seen[
        "firstfault"
    ], f"RANK:ROLE_NAME:ROLE_RANK/ROLE_WORLD_SIZE: {seen}"


main(show)
