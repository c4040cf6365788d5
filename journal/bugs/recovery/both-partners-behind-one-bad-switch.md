# A sound host failed because both its partners were behind one bad switch

**Found by** reading, as K27.

**How it showed.** If a switch carries TCP and drops the job's transport, two spares behind it pass with each other and fail with the host,
which is drained.

**Cause.** The partners were the last two spares in the list, which are likely to be neighbours.

**Fix.** One partner is now the idle host that is nearest in the job's own list. When a whole replica is swapped, that is one which trained
beside the suspect a moment ago.

**Test.** `test_spares_behind_a_bad_switch_convict_nobody` in `tests/pool/test_offences.py`, seen to fail without the fix.

**Where only spares are idle.** Three hosts cannot tell a bad adapter on one side from a bad uplink on the other, and a host that trains
cannot take part in an exchange. We first left that case convicting. But evidence that cannot tell is what `inconclusive` is for: the host
now stays fenced, and is tried again until the switch is mended or a neighbour is idle. The same test shows it, and had been an expected failure.

Passing it would give a place to a host that may have a dead adapter. A quarantine with no drain would keep a sound host out after the repair.

**Cost.** With only spares idle, a host whose adapter carries TCP and not the job's transport is not drained by itself. `why` says what failed.
