"""What node 0 tells the others as it leaves."""

import socket

import pytest
import uvloop

from firstfault.cli.run.meeting import Head, Invitation, Member, Outcome, Place, _Report


@pytest.mark.parametrize(("left", "outcome"), [("done", Outcome(0)), ("busy", None)])
def test_a_node_that_outlasts_a_finished_node_0_exits_as_its_ranks_do(left, outcome):
    async def scenario():
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        head, member = (
            Head(socket.socket(), Invitation(1, None, 2, {})),
            Member(far, Place(1, "", "")),
        )
        head._nodes[near], head._reports[1] = 1, _Report(ranks="busy")
        member.start(print)
        head.report(left, is_busy=False)
        head.close()
        member.alike()
        member.report("done", is_busy=False)
        member.close()
        return member.outcome

    assert uvloop.run(scenario()) == outcome
