# An action went only to a coordinator that was cut off or retired

**Found by.** An independent model tester (clients-k15).

**How it showed.** `pause` exited 3, and `status` said that there was no quorum, while two coordinators 80 ms apart were
deciding. A test that failed now and then had shown the same with a retired coordinator.

**Cause.** No read was confirmed in time, so the client kept its first endpoint, and tried no other.

**Fix.** If every answer is stale, the client asks who has a quorum, and goes there. After a quick refusal it tries the next.

**Test.** `test_an_action_passes_over_an_outsider_while_the_rest_confirm_late` in `tests/operator/test_sick_coordinators.py`.
