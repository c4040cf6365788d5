# A new experiment continued the old one, whatever checkpoint it named

**Found by** a reading of the manuals (B13, a known bug).

**How it showed.** With the same folder, `ckpt_path` and `resume_from_checkpoint` were dropped in
silence.

**Cause.** The job's own checkpoint always took their place.

**Fix.** A run is refused unless it names none, the one that the job began from, or the job's
latest. The first process of a run decides, since a replacement may find a later file. A folder of
0.4.0 has no record of its start, so its first rerun goes on, and says so.

**Test.** `tests/integrations/test_resumes.py`, and
`test_trainer_evaluates_each_sample_once_and_resumes_as_it_is_asked_or_refuses`.
