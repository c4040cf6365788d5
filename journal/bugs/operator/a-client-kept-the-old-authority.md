# After a change of credentials, `run --config` never ended

**Found by.** An independent model tester (upkeep-5).

**How it showed.** A minute after the job had finished, its commands still ran.

**Cause.** `Client` read `ca.pem` once.

**Fix.** It reads that file before each request, and its token's file too. Unusable files change nothing.

**Test.** `test_a_client_that_lasts_follows_the_authority_and_its_token` in `tests/wire/test_rotation.py`.
