"""A job whose checkpoints have vanished trains from step 0, if another job has run in between.

An elastic job saves and stops. Another job runs on the same coordinators, with a folder of its own.
The first job's folder goes, as in a purge or with a mount, and its file is started with no --fresh.

--control runs no job in between.
"""

from rig import CONTROL, HERE, Site, run

JOB = {"name": "first", "hosts": "h[0-1]", "ranks_per_host": 1, "dp": 2, "elastic": True}
COMMAND = ["sh", "-c", 'exec python -u "$RIG_MARK/train.py"']


def scenario(site):
    script = (HERE / "trainee.py").read_text()
    (site.dir / "train.py").write_text(script)
    site.env |= {"CK": "10"}
    site.up()
    site.start(*site.hosts)
    site.need("twenty steps", lambda: site.status().get("step", 0) >= 20)
    site.must("stop", "--yes")
    if not CONTROL:
        (site.dir / "train.py").write_text(script.replace('"ck"', '"other"'))
        site.must("start", site.job_file(JOB | {"name": "second"}))
        site.must("stop", "--yes")
        (site.dir / "train.py").write_text(script)
    (site.dir / "ck").rename(site.dir / "gone")
    (steps := site.dir / "steps").unlink()
    code, said = site.show("start", site.job_file(JOB))
    if code:
        return False, f"`start` exited {code}: {said[-200:]}"
    first = site.need("a step", lambda: steps.exists() and steps.read_text()).split()[0]
    return True, f"`start` exited 0, and the job's first step was {first}"


run(lambda: Site(1, ["h0", "h1"], COMMAND, job=JOB), scenario)
