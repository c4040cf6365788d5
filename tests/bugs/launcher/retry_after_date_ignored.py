"""A webhook answers 429 with `Retry-After` as a date, 20 s ahead. --control: as seconds."""

import email.utils
import http.server
import threading
import time

from common import CONTROL, PORT, XID_79, main, need

posts, ids = [], []  # of the first hook; the alarm that no spare is left is another


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        ids.append(self.headers["Idempotency-Key"])
        if ids[-1] == ids[0]:
            posts.append(time.time())
        left = posts[0] + 20 - time.time()
        self.send_response(429 if left > 1 else 200)
        date = email.utils.formatdate(posts[0] + 20, usegmt=True)
        self.send_header("Retry-After", str(round(left)) if CONTROL else date)
        self.end_headers()

    def log_message(self, *_):
        pass


def show(bench):
    server = http.server.HTTPServer(("127.0.0.1", PORT + 120), Webhook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    hooks = f'[hooks]\nwebhook = "http://127.0.0.1:{PORT + 120}/"'
    bench.site("--hosts", "h0", "--spares", "s0", "--ranks-per-host", 1, extra=hooks)
    bench.write("s0.toml", bench.read("firstfault.toml").replace('"/dev/null"', '"s0.kmsg"'))
    bench.write("s0.kmsg", "")
    bench.start("h0.log", "firstfault", "agent", "--host", "h0", "--", "sleep", 200)
    bench.start(
        "s0.log", "firstfault", "agent", "-c", "s0.toml", "--host", "s0", "--", "sleep", 200
    )
    need("the spare is ready", lambda: bench.ask("status")["ready_spares"])
    bench.write("s0.kmsg", XID_79 + "\n")
    need("the webhook is delivered", lambda: posts and posts[-1] > posts[0] + 19)
    times = [round(each - posts[0]) for each in posts]
    return len(posts) > 2, f"it was called at {times} s, of {ids}"


main(show)
