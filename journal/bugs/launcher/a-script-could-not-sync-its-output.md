# A script could not sync its output

**Found by** an independent model tester (run-r3).

**How it showed.** `os.fsync(sys.stdout.fileno())` raised EINVAL under `run > file`. The job failed,
and the rank's host was named. It works under torchrun, and worked in 0.2.0.dev1.

**Cause.** A rank's output had become a pipe, so that `>/dev/stderr` would not empty its log.

**What does not work.** No kind of descriptor both syncs and survives being opened with `O_TRUNC`.
A sealed file in memory fails the open, and a lease leaves a gap between the last read and the
truncation. A seccomp filter would break setuid children, and skip real syncs of descriptor 1.

**Fix.** The start-up hook, which elastic ranks now get too, wraps `os.fsync` and `os.fdatasync`. On
the rank's own pipe they wait until the waiter has copied it, and sync the log. Any other descriptor
behaves as before.

**Limit.** The system call itself still fails, for a program that is not Python or that skips `site`. We built
a preloaded library that lets `fsync` and `fdatasync` succeed on a pipe, and ran four programs under `run`. Without it all four failed. With it,
`sync /dev/stdout` and a dynamically linked C program passed. A static one still failed, as did one that makes the system call itself.
It was not kept: it needs a compiled file for each platform in a package that has none, and would be loaded into every process of every job.
Under torchrun the static program passes with its output in a file, and fails with it in a pipe.

**Test.** `test_syncing_the_output_syncs_the_log` in `tests/run/test_output.py`.
