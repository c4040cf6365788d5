# A CUDA error on every rank named sound hosts

**Found by** an independent model tester, with a real coordinator and stand-in hosts.

**How it showed.** One CUDA error struck all 320 hosts over 0.5 s. Between 14 and 57 sound hosts were named and replaced before the error was seen to be the job's.

**Cause.** Like device errors on two hosts of one replica were taken at once for one dead GPU and those linked to it. Every other death gets a moment to show
whether it was alone, and these got none. The first few deaths of a whole job look just like that.

**Fix.** While ranks on several hosts have died of one device error in their own words, and the latest is under a second old, nobody is named.
A fatal record from the kernel or a monitor still convicts at once, and a sit-out does not wait.

**Cost.** Linked hosts with no fatal record are named up to a second later.

**What is left,** by reading. A host that is alone for 0.25 s while a twin gets past it is still named, and so are the first hosts if the next comes over
a second later. No later verdict clears them.

**Tests.** `tests/decider/test_shared_device_errors.py`. Two cases fail without the fix. The tester's script now names only the host with a fatal record.
