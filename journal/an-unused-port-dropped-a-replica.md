# An unused port makes a sound replica sit out

**Found by.** An independent model tester, once, and then by laying [unused ports](every-host-has-a-port-down.md) over drawn runs. It is open.

**How it showed.** A port that nothing uses fell while the job waited for something else. Its replica sat out. In 2 of 200 runs its
host was then named: as flaky after four sit-outs in a row, or for a pause that it had shared.

**Cause.** A host that says that a port is down counts as cut off, and is dropped once the rest wait.
