# Work that is kept only in history

CI refused three rounds of features and speed work, each time for a test that failed now and then. That work also had wrong answers
of its own, and the next release was to fix bugs only. So commit bfe2d516 holds its whole tree, once called 23e86987, and the next
commit puts the tree back to b67a5793's. `git diff b67a5793 bfe2d516` shows it, with its own journal entries.

| It holds | |
|---|---|
| Training | Adapters for Lightning, Transformers, DeepSpeed and Megatron; shards and experts; a fixed global batch; checkpoints in slices; NCCL by default |
| Operations | Planned moves, prepared successors, resizing, rollouts, rollbacks, live backups, a Helm chart |
| Verdicts | Early verdicts, slow links and switches |
| Speed | Cheaper checks, a hidden copy, a compacted ledger, a quicker decider |

Its own known wrong answers were a planned move that failed a sound successor's witness, and verdicts that called a training job stuck
at 131,072 ranks. A healthy step was also slower, 3.7 s against 3.1 s. Its formats were never released.

Fixes to bugs that b67a5793 has were taken over one by one, and each has its entry under [bugs/](bugs/README.md).
