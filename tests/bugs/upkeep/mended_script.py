"""Promises U1 and U3: a script, mended as the changelog says if need be, resumes from its old checkpoints.

mended_script.py FORM STEP: the previous release trains FORM (see forms.py) and is stopped at STEP.
This release then runs the mended script. Each step's samples, rate and exports are compared
with a run that was never stopped. A refusal of the mended script counts as right.
--refused-first: this release first runs the old script, which it refuses. --unmended: it runs only that.
--no-upgrade: this release runs the mended script from the start, and so writes the checkpoint too.
--control: the previous release resumes the old script itself.
"""

import json
import sys

from rig import CONTROL, HERE, SetupFailed, Site, run


def scenario(site):
    form, stop_at = [word for word in sys.argv[1:] if not word.startswith("--")]

    def train(how, log, folder):
        options = ["--elastic", "--local-hosts", 2, "--nproc-per-node", 1]
        options += ["--log-dir", site.dir / f"{log}-run-{folder}"]
        return site.cli("run", *options, HERE / "forms.py", form, how, site.dir / log, timeout=170)

    def steps(log):
        path = site.dir / f"{log}-0"
        return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def must(result):
        if result[0]:
            raise SetupFailed(result[1][-2000:])

    first = "mended" if "--no-upgrade" in sys.argv else "old"
    if first == "old":
        site.use_previous_release()
    old = site.env
    must(train(first, "whole", "old"))
    site.env = old | {"STOP_AT": stop_at}
    must(train(first, "cut", "old"))
    stopped = len(steps("cut"))
    if not 0 < stopped < len(steps("whole")):
        raise SetupFailed(f"the job stopped after {stopped} steps")
    site.env = old if CONTROL else site.new
    if "--refused-first" in sys.argv and not CONTROL:
        code, said = train("old", "cut", "refused")
        print(f"the old script exits {code} at step {len(steps('cut'))}: {said[-400:]}")
    code, said = train("old" if CONTROL or "--unmended" in sys.argv else "mended", "cut", "new")
    want, got = steps("whole"), steps("cut")
    for one, other in zip(want[stopped - 1 :], got[stopped - 1 :], strict=False):
        print("same     " if one == other else "DIFFERENT", one, "" if one == other else other)
    if code:
        print(said[-1500:])
        if got == want[: len(got)] and "RefusalError" in said:
            return False, "the script was refused before it trained wrongly"
        return True, f"the resumed run exited {code} after {len(got)} steps"
    if form in ("generator", "random", "shuffle"):  # later passes may be drawn otherwise
        want, got = want[: -(-stopped // 8) * 8], got[: -(-stopped // 8) * 8]
    wrong = [(one, other) for one, other in zip(want, got, strict=False) if one != other]
    if len(want) != len(got):
        print(said[-1500:])
        return (
            True,
            f"stopped at step {stopped}; the resumed run exited 0 at step {len(got)} of {len(want)}",
        )
    if wrong:
        return True, (
            f"stopped at step {stopped}; the resumed run exited 0, but {len(wrong)} of its"
            f" {len(got) - stopped} steps differ. Expected and got: {wrong[:1]}"
        )
    return False, f"stopped at step {stopped}; every later step is as in a run that never stopped"


run(lambda: Site(0), scenario)
