"""How the job in this folder began, which its later runs and its replacements go by."""

from pathlib import Path
from typing import Any, NamedTuple

from firstfault.integrations.megatron.lm.replica import found_by_first_rank
from firstfault.integrations.megatron.lm.saves import latest_in
from firstfault.integrations.together import Together

_NAME = "origin"


class Origin(NamedTuple):
    """The defaults are for a job that 0.4.0 began, which kept no such record."""

    replicas: int = 1  # that Megatron's default batch is for
    load: str = ""
    latest: int = 0  # of the iterations that were there

    @classmethod
    def of(cls, together: Together, args: Any) -> "Origin":
        def find() -> tuple[Any, ...]:
            record = together.placed(together.folder / "first" / _NAME)
            if together.has_begun and not record.exists():
                return ()
            load = (str(Path(args.load).resolve()), latest_in(args.load)) if args.load else ()
            return together.first(_NAME, (together.job.replicas, *load))

        return cls(*found_by_first_rank(find))

    def is_in(self, args: Any) -> bool:
        """Whether `--load` still gives what the job began from. Another run's folder may go on."""
        is_own = args.save and Path(args.save).resolve() == Path(self.load)
        is_same = str(Path(args.load).resolve()) == self.load
        return is_same and (not is_own or latest_in(args.load) == self.latest)
