"""A group across replicas that fails to form is tried again, with no word from a coordinator."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

FAILS_TO_FORM = """
from firstfault.torch.transport import links

name = "bind" if sys.argv[1] == "before its card" else "_call"
plain, failures = getattr(links, name), [*range(3)] if job.replica == 1 else []

def failing(*arguments):
    if failures and (sys.argv[1] != "after its first link" or arguments[1] == 1):
        note(failure=failures.pop())
        raise RuntimeError("no route to this address")
    return plain(*arguments)

setattr(links, name, failing)
job.track(model, optimizer)
for step in job.steps(3, manual=True):
    with step:
        train(step)
        optimizer.step()
"""


@pytest.mark.parametrize("where", ["before its card", "after it", "after its first link"])
def test_the_twins_form_once_the_cause_has_passed(job, where):
    done = job(FAILS_TO_FORM, where, hosts=3)
    assert done.status == 0, done.output
    assert [note["failure"] for note in done.notes if "failure" in note] == [2, 1, 0]
    assert [note["members"] for note in done.notes if "members" in note] == [3, 3, 3]
    assert not done.told("Verdict")
    assert done.output.count("no route to this address") == 1


NEVER_ANSWERS = """
import socket
from firstfault.torch.transport import copying

deaf = socket.create_server(("127.0.0.1", 0), backlog=0)
filled = socket.create_connection(deaf.getsockname())  # so that its SYNs are dropped from now on
plain, cut = copying.Sockets.connect, [True] * (job.replica == 2)

def connect(sockets, peer, *own):
    return plain(sockets, type(peer)(*deaf.getsockname()) if cut and cut.pop() else peer, *own)

copying.Sockets.connect = connect
job.track(model, optimizer)
for step in job.steps(3, manual=True):
    with step:
        train(step)
        optimizer.step()
"""


def test_a_link_whose_packets_are_lost_is_given_up_and_made_again(job):
    done = job(NEVER_ANSWERS, hosts=3)
    assert done.status == 0, done.output
    assert [note["members"] for note in done.notes] == [3, 3, 3]
    assert "Connection timed out" in done.output
    assert not done.told("Verdict")


IS_CUT = """
import socket

job.track(model, optimizer, counts)
for step in job.steps(10**6, manual=True):
    with step:
        if (job.replica, step.number) == (2, 5) and not os.path.exists("cut"):
            open("cut", "w").close()
            node = job._runtime.latest_group().backend._nodes[int(sys.argv[1])]
            node.parent._sock.shutdown(socket.SHUT_RDWR)
        train(step)
        optimizer.step()
    if until_whole(step, 5):
        break
note(digest=job.digest())
"""


@pytest.mark.parametrize("tree", [0, 1], ids=["messages", "sums"])
def test_a_job_trains_on_after_a_link_is_reset_and_no_host_is_blamed(job, tree):
    done = job(IS_CUT, tree, hosts=3, flags=["--collective-timeout=8"])
    assert done.status == 0, done.output
    digests = [note["digest"] for note in done.notes if "digest" in note]
    assert len(digests) == 3 and len(set(digests)) == 1
    assert not done.told("Verdict: attributed")
