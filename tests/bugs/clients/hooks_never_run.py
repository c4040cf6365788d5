"""A fatal record quarantines a spare while the quorum stands. Its webhook and its drain must run.

`slow` (default): of three coordinators, c0's links to its peers take 80 ms each way.
`cut`: of five, c0 reaches only c1. --control: the same befalls the last coordinator instead.
"""

import http.server
import sys
import threading
import time

from rig import BASE, CONTROL, XID, main, need, until

CUT = "cut" in sys.argv
posts = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def scenario(rig):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 99), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    drained = rig.dir / "drained"
    hooks = f'[hooks]\nwebhook = "http://127.0.0.1:{BASE + 99}/"\ndrain = ["sh", "-c", "cat >> {drained}"]'
    rig.configure(("c0", "c1", "c2", "c3", "c4")[: 5 if CUT else 3], hooks, proxied=True, join_s=60)
    rig.start(*rig.names, "h0", "h1", "h2", "h3", env={"no_proxy": "127.0.0.1"})
    rig.await_health()
    need(lambda: rig.status("c1").get("job"), 60, "the job")
    odd = rig.names[-1] if CONTROL else "c0"
    if CUT:
        rig.proxy.broken = [{odd, other} for other in rig.names if other not in (odd, "c1")]
        rig.proxy.isolate(odd)  # which closes its connections
        rig.proxy.isolate()
    else:
        rig.proxy.slow, rig.proxy.delay_s = odd, 0.08
    time.sleep(6)
    need(lambda: rig.post("c1", "dead-gpu", [XID], "h3")[0] == 200, 30, "the post")
    need(lambda: rig.status("c1").get("aside"), 30, "the quarantine")

    def have_run():
        return drained.exists() and any(b"incident-1" in each for each in posts)

    if until(have_run, 75):
        return False, "both hooks ran"
    status, seen = rig.status("c1"), f"{len(posts)} webhooks, drained: {drained.exists()}"
    healthy = [name for name in rig.names if rig.healthy(name)]
    rig.proxy.broken, rig.proxy.delay_s = [], 0
    return True, (
        f"75 s after h3 was {status['aside'][0]['standing']}: {seen}; healthy: {healthy}; attention: "
        f"{status['attention']}; they ran once the link was mended: {bool(until(have_run, 20))}"
    )


main(scenario)
