"""A board that is made for a new process shows nothing of an earlier one."""

from firstfault.rank.board import BoardFile, reserve_board
from firstfault.rank.progress import Progress


def test_a_paused_process_that_wakes_writes_nothing_on_its_successors_board(tmp_path):
    def at(step):
        return Progress(0, step, 0, "running", (), {}, 0.0)

    paused = BoardFile(path := tmp_path / "board")
    paused.write(at(7))
    reserve_board(path)
    successor, agent = BoardFile(path), BoardFile(path)
    assert agent.read() is None
    successor.write(at(1))
    paused.write(at(8))
    assert agent.read() == at(1)
