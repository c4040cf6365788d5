# A second reading of the promises

A model that wrote none of the change read `docs/promises.md` against 0.4.0's. The question for each edit was whether a run that broke the old
sentence keeps the new one.

| Edit | Weaker? | Outcome |
|---|---|---|
| A starved agent's replica may sit out | Yes. A sound replica's sit-out had broken the promise | Undone. It is a known issue |
| A host that nobody reaches stays fenced | Yes. A sound one may be among those | Undone. It is a known issue |
| Each batch is in the final weights once, except one that stays not finite | Yes, by the exception. Saying that a restart trains batches again only repeated the third promise | Undone whole. The exception is a known issue |
| Other faults get only the answer that is true of their look-alike | Yes, as it could excuse any fault that a manual's page later lists | Removed. The minute keeps the one exception that it had |
| Bundles are kept while the disk has room | No. `keep_hours` stands, and the default limit is never below the earlier 10 GiB | Kept |
| The known issues include the look-alikes, the hangs that name nobody, and a majority's wait | No. It calls them shortfalls | Kept |
| What the latest audit covered | No. It is a report | Kept |
