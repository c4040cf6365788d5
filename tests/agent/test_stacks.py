import signal
import subprocess
import sys

from firstfault.agent.shell.stacks import StackReader
from tests.operator.staged import until

SCRIPT = "import time\ndef load_batch():\n    print(flush=True)\n    time.sleep(600)\nload_batch()"


def test_the_stack_of_a_stopped_process_is_read_once_for_each_stillness():
    with subprocess.Popen([sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE) as rank:
        try:
            rank.stdout.readline()
            rank.send_signal(signal.SIGSTOP)
            reader = StackReader()
            assert reader.stack(rank.pid, 1.0) == ()
            frames = until(lambda: reader.stack(rank.pid, 1.0))
            assert [frame.split()[0] for frame in frames] == ["load_batch", "<module>"]
            assert reader.stack(rank.pid, 2.0) == ()  # it has moved since
        finally:
            rank.kill()
