# A writer's error got a sound script refused after a restart

**Found by** an independent model tester (numbers-17).

**How it showed.** A gradient that was 2% off was kept beside the checkpoint, and the restarted job
was blamed for differing.

**Cause.** The record was one untested result.

**Fix.** A twin repeats the writer's batch first, so the error is found and the twin's result is
recorded. That costs two passes for each checkpoint. Two replicas' records would cost none, but need
a second file. A lone writer's record still refuses, and the message then says that its host may
have been broken.

**Test.** `test_a_writers_error_is_not_recorded`.
