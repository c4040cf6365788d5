"""The coordinator's environment has ALL_PROXY=socks5://..., and the webhook is exempt by NO_PROXY.

After an incident the webhook and the drain must run, and the API must go on answering.
--control: no proxy variables.
"""

import http.server
import json
import threading
import time

from common import CONTROL, PORT, XID_79, main, need

posts = []


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["id"])
        self.send_response(200)
        self.end_headers()


def show(bench):
    server = http.server.HTTPServer(("127.0.0.1", PORT + 120), Webhook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    hooks = f'[hooks]\nwebhook = "http://127.0.0.1:{PORT + 120}/"\ndrain = ["sh", "-c", "sleep 1; echo $0 >>drained"]'
    env = (
        {}
        if CONTROL
        else {"ALL_PROXY": f"socks5://127.0.0.1:{PORT + 121}", "NO_PROXY": "127.0.0.1"}
    )
    bench.site("--hosts", "h0", "--spares", "s0", "--ranks-per-host", 1, extra=hooks, env=env)
    bench.write("s0.toml", bench.read("firstfault.toml").replace('"/dev/null"', '"s0.kmsg"'))
    bench.write("s0.kmsg", "")
    bench.start("h0.log", "firstfault", "agent", "--host", "h0", "--", "sleep", 100)
    bench.start(
        "s0.log", "firstfault", "agent", "-c", "s0.toml", "--host", "s0", "--", "sleep", 100
    )
    need("the spare is ready", lambda: bench.ask("status")["ready_spares"])
    bench.write("s0.kmsg", XID_79 + "\n")
    time.sleep(15)
    answered = sum(bench.ask("status") is not None for _ in range(10))
    drained, crashes = bench.read("drained").split(), bench.read("c0.log").count("the API failed")
    return not posts or not drained or answered < 10, (
        f"webhook posts {len(posts)}; drained {drained}; `status` answered {answered} of 10; the API failed {crashes} times"
    )


main(show)
