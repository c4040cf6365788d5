"""A cluster grows from one coordinator to three. Between jobs, c0 loses its disk and starts with the
file that it has always had. It begins a second ledger, and confirms actions alone.

--control: c0's file is replaced first.
"""

import shutil

from kit import CONTROL, Kit, run


def show(site):
    site.up()
    site.add("c1")
    site.add("c2")
    site.must("pause", "--reason", "confirmed")
    site.healthy(*site.names)
    site.kill("c0")
    shutil.rmtree(site.data("c0"))
    names, site.names = site.names, site.names if CONTROL else ["c0"]
    site.start("c0")
    site.names = names
    site.wait(lambda: site.http("c0", "/healthz")[0] == 200, 20)
    site.show("resume")
    said = site.show("history")[1]
    site.show("history", "-e", f"127.0.0.1:{site.port('c1') + 1}")
    lost = "(confirmed)" not in said and "Warning" not in said
    return lost, f"a current `history` {'lacks' if lost else 'has'} the confirmed pause"


run(lambda: Kit(1), show)
