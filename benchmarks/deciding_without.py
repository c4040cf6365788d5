"""What each of the deciding process's savings gains by itself: `deciding_cost`'s stall, without it.

python -m benchmarks.deciding_without SAVING HOSTS
"""

import gc
import sys
from itertools import count

from msgspec.structs import replace

from benchmarks import deciding_cost, light_hosts
from firstfault.coordinator import backlog
from firstfault.coordinator.decider import pull, repeats, rests
from firstfault.observe.roster import Roster
from firstfault.recovery.sit_out import heard


def without(saving: str) -> None:
    beat = light_hosts.Crowd._beat
    match saving:
        case "repeats":
            backlog.MAX_REPEAT_BYTES = 0
        case "kinds":
            repeats.CROWD_HOSTS = sys.maxsize
        case "still":
            light_hosts.Crowd._beat = lambda *arguments: replace(beat(*arguments), still=0)
        case "groups":
            heard.Heard.not_just_waiting = lambda parts, _: set(parts._troubled)
        case "crowds":
            heard.CROWD_REPLICAS = sys.maxsize
        case "status":
            turns = count()
            pull.Pull.changes = property(lambda _: next(turns), lambda *_: None)
        case "rest":
            rests.SHORT_REST_S = 0.0
        case "witnesses":
            Roster.out_of_touch = lambda roster, hosts, now_s: {
                h for h in hosts if not roster.is_heard(h, now_s) or roster.beats[h].unplugged
            }
        case _:
            raise SystemExit(f"No saving is called {saving}. This file lists them.")


if __name__ == "__main__":
    gc.set_threshold(20_000, 20, 1000)
    without(sys.argv[1])
    deciding_cost.measure(int(sys.argv[2]), swaps=0, faults=False)
