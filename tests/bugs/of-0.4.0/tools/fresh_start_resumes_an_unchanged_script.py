"""`start --fresh` is accepted for an unchanged script, which then resumes from its checkpoint.

The command says that it leaves that checkpoint unused. `rollback` is refused for such a script.

--control has an elastic script. A refusal is right too, and so is a warning that names the script.
"""

from rig import CONTROL, HERE, TRAIN, Site, run

JOB = {"hosts": "h[0-1]", "ranks_per_host": 1, "dp": 2, "elastic": CONTROL}
UNCHANGED = ["python", "-u", str(HERE / "resumer.py")]


def scenario(site):
    site.env |= {"CK": "10"}
    site.up()
    site.start(*site.hosts)
    steps = site.dir / "steps"
    site.need("thirty steps", lambda: steps.exists() and "\n30 " in steps.read_text())
    site.must("stop", "--yes")
    site.need("the ranks end", lambda: not site.ranks())
    steps.unlink()
    _, asked = site.show("start", "--fresh")
    code, said = site.show("start", "--fresh", "--yes", "--wait", 0)
    if code or "script" in asked + said:
        return False, f"`start --fresh` exited {code}: {said}"
    first = int(site.need("a step", lambda: steps.exists() and steps.read_text()).split()[0])
    return first > 0, f"`start --fresh` exited 0, and the first step was {first}"


run(lambda: Site(1, ["h0", "h1"], TRAIN if CONTROL else UNCHANGED, job=JOB), scenario)
