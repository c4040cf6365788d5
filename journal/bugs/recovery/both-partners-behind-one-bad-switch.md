# A sound host failed because both its partners were behind one bad switch

**Found by** reading, as K27.

**How it showed.** If a switch carries TCP and drops the job's transport, two spares behind it pass with each other and fail with the host,
which is drained.

**Cause.** The partners were the last two spares in the list, which are likely to be neighbours.

**Fix.** One partner is now the idle host that is nearest in the job's own list. When a whole replica is swapped, that is one which trained
beside the suspect a moment ago.

**Test.** `test_spares_behind_a_bad_switch_convict_nobody` in `tests/pool/test_offences.py`, seen to fail without the fix.

**Still open** where only spares are idle, as the same test's expected failure shows. Three hosts cannot tell a bad adapter on one side from
a bad uplink on the other, and a host that trains cannot take part in an exchange.
