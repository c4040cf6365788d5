# A batch whose keys are attributes crashed its stream

**Found by** an independent model tester (clients-t21).

**How it showed.** `next(batches)` raised `KeyError: '__deepcopy__'`.

**Cause.** A stream copies each item, and expected only two kinds of error from that.

**Fix.** An item that cannot be copied for any reason is kept as it is.

**Cost.** If the script changes such an item in place, a repeated attempt gets it changed.

**Tests.** `test_an_item_may_be_a_dict_whose_keys_are_attributes`.
