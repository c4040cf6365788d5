# A zombie removed a later lineage's meetings

**Found by** a model that read the adapters' collectives. No release has it.

**How it showed.** Only in a test. A process from before a full restart woke, began to train, and
removed the records of the live ranks' barriers and broadcasts. A replacement would then have gone on
with its placeholder. A process of an earlier `fast_dev_run` likewise removed a later one's folder.

**Cause.** Both removed every folder beside their own.

**Fix.** `integrations/earlier.py` removes a folder of the same ledger only if its epochs are lower.
Two ledgers have no order, so another's goes only if it has not changed since this process began. That
moment is reckoned on the storage's clock, so a host's wrong clock does not matter. The order of the
checkpoint folder's lineages would be exact, but a `fast_dev_run` shares no such folder.

**Test.** `test_a_zombie_that_begins_to_train_leaves_a_later_lineages_records`.
