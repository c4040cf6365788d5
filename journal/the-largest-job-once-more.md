# The largest job once more

## The question

Each of two runs at 131,072 ranks [gave one false verdict](where-the-time-goes.md#the-third-questions), as a wait for storage ended. The rules and the checker have been mended since, and so have
a false note of a shared outage and a false return of a dead host. All four came from coordinators that were seconds behind 16,384 real agents. Virtual time shows each
only with a delay that we planted, and on one machine that job's coordinators [fall a minute behind](a-coordinator-that-is-behind.md#real-coordinators-on-too-few-cores).

**Does today's code make no false statement at that size, over the 30 faults of `benchmarks/largest_mix.toml`, with two coordinators lost twice? What are its figures?**

This was written before the run. There is one run, on 72 machines of 8 cores as before, since 48 for the hosts had starved ranks 415,604 times. The checker judges it, and every record of the ledger is also read against the faults.
