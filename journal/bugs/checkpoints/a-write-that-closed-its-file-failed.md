# A write that closed its file failed

**Found by** an independent model tester (clients-n7).

**How it showed.** `json.dump(x, io.TextIOWrapper(file))` raised "flush of closed file", and nothing was exported.

**Cause.** The script's file object was also the one that was synced.

**Fix.** A second descriptor is kept for that.

**Tests.** `test_the_scripts_function_may_close_its_file`.
