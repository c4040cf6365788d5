# A part of an item was kept in hand

**Found by** an independent model tester (loops-43, K3).

**How it showed.** A generator cut a stream's documents into windows. One token was lost, and three were used twice.

**Cause.** It reads the stream in every attempt, so no count showed it.

**Fix.** When a replica runs its own batch again, it is refused if the generator holds another amount and the gradient is
another. Either alone would refuse a sound script: one that keeps statistics, or one with noisy kernels.

**What that missed.** A job of one replica repeats no batch, and if the first items divide evenly, only a patrol showed it.
So a rank may now ask for a second run: in the first step of a job with one replica, and when a variable of the reader that
was empty as it came to the stream no longer is. A variable that passes is not asked about again.

**Options.** The sizes alone cannot decide, since every `for item in stream` still holds its last item. Comparing sizes after
a restart would refuse late, and a stop's checkpoint has no next step to compare. Asking whenever any size changes would make
survivors repeat a pass for each replacement whose documents vary in length. A replica's ranks must drop an attempt together,
and a wait in their store is invisible to the rules, so the request rides on the vote unless the job is a single rank.

**What failed.** By the vote, the second run is a step late. A generator that gives each item in two halves then held equal
amounts, was not refused, and lost a half to the check itself. Taking fewer items than in the first step now counts too.

**Cost.** One more pass in each loop of a one-replica job whose stream has such a reader.

**The second fix.** A `yield from` keeps its parts in an iterator with no name, so one that began to split only later was missed. The
collector does list that iterator. A second run is now asked for when an attempt first leaves more loops over sequences unfinished than an
earlier one did. Refusing at once would be wrong for a loop that then breaks. This costs one search of the heap in each loop with such a reader.

**Where it fails.** A generator that walks an item by an index of its own looks like one that counts. If it begins late, it is refused only
when twins next repeat a batch (`test_a_generator_that_walks_only_a_later_item_by_an_index_is_refused`, an expected failure).
A [chain](a-chain-kept-a-part-in-hand.md) is now found.

We tried a second run whenever a reader's numbers move in an attempt that takes no item. With one replica, that refused the walker. With two
it came a step late, and the job exited 0. And it refused a generator that only gave a random batch of its own at one step, and lost no
item.

**What the fix broke.** An independent model tester found that one replica was refused for a generator with a counter and
noise of its own (torch-p5). There, only sizes are now compared.

**Tests.** `test_a_generator_that_keeps_a_part_of_each_item_is_refused` and those after it.
