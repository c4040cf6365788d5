# Another thread's wait was taken for the rank's

**Found by** an independent model tester (clients-e8).

**How it showed.** A rank hung while `async_save` waited for another rank's slow shard. The slow writer was named, for entering
operations out of order.

**Cause.** The watcher published the oldest wait of any thread, so the hung rank seemed to wait.

**Fix.** The operations of `async_save`'s thread are listed behind the script's own. They are the rank's wait only while the main thread waits in
`threading`, as for the future's result, and their time-out does not make the rank a victim.

**A first fix made a worse bug,** which another independent model tester found (tools-f1). It set aside any thread that communicated less than the
main one. A script that received in a thread, and waited for it in a `SimpleQueue` or in asyncio, then looked hung, and its host was named.
Nothing shows all the ways in which a script may depend on a thread, so every other thread's wait is the rank's again.

**A saving thread of the script's own** still got the slow writer named. A rank now says if its wait is a thread's, and a circle of waits with such a
one in it convicts nobody, since two threads keep no order. A script that trains in a thread so loses the exact verdict for a wrong order.

**That verdict was ambiguous,** and [now gives only leads](../../the-rows-of-wrong-answers.md). A rank that has hung beside its thread and one that waits for it in a queue look the same, and in the second
case the slow writer is at fault. Elastic scripts are as before.

**Test.** `tests/run/test_threads.py`. `tests/attribution/test_threads.py` has the rule. All three scripts failed before their fixes.
