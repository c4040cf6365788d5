# A dead port is taken for a hang

**Found by** the script for verdicts-12, whose set-up now fails each time. It is open, and no fix has been tried.

**How it showed.** A rank sleeps outside any operation as its host logs a dead port. The right host is named, but for a hang, so it is
quarantined. It used to be absent, and to return with its port.

**Cause.** Not traced. The likely one is the change that keeps an unused port from convicting a host in a slow start.

**Test.** None that CI runs. `make test-bugs` fails on that set-up.
