"""`evict`, `hosts` and `events` fail on a long hostlist, which they put into a URL.

The pool has 16,000 spares with cloud names that make no ranges. `spares add` takes the same file.

--control: 400.
"""

import hashlib

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "ranks_per_host": 1}


def show(site):
    names = [
        f"i-0{hashlib.md5(b'%d' % n).hexdigest()[:16]}" for n in range(400 if CONTROL else 16000)
    ]
    (site.dir / "list").write_text("\n".join(names))
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    site.must("spares", "add", "@list")
    failed = []
    for command in (["hosts"], ["events", "--host"], ["evict", "--yes"]):
        code, said = site.cli(*command, "@list")
        if code:
            failed.append(f"`{command[0]}` exited {code}: {said[:120]!r}")
    return failed, "; ".join(failed) or f"all three took {len(names)} hosts"


run(lambda: Site(1), show)
