"""A drain hook that journals each call, takes a while, and sometimes fails: ROOT HOST ID."""

import json
import random
import sys
import time

root, host, name = sys.argv[1:]
body, began, code = json.load(sys.stdin), time.time(), int(random.random() < 0.3)
time.sleep(random.choice([0, 0.5, 3]))
with open(f"{root}/drains.jsonl", "a") as file:
    row = {"t0": began, "t1": time.time(), "host": host, "id": name, "body": body, "code": code}
    file.write(json.dumps(row) + "\n")
sys.exit(code)
