# Finer sums for 16-bit gradients

With bfloat16 weights, gradients have 8 bits of precision, and each addition on the way across replicas rounds again. DDP does the same,
but over few ranks or with float32 gradients. We may have a thousand replicas.

The table has the mean's error over its norm, for 20,000 elements that are each a common part plus as much noise. The orders were played
with plain operators on a CPU, and not measured on NCCL.

| Replicas | bfloat16, a binary tree (host memory) | bfloat16, a ring (NCCL may choose one) | float32, a ring, rounded once |
|--:|--:|--:|--:|
| 4 | 0.25% | 0.25% | 0.17% |
| 24 | 0.30% | 0.49% | 0.17% |
| 192 | 0.31% | 1.4% | 0.16% |
| 1,024 | 0.30% | **34%** | 0.17% |

We had guessed that the error grows with the root of the count. In a ring it does worse: once the running sum is some 256 times a share,
shares are rounded away whole. A tree adds numbers of like size, and hardly suffers.

| Option | Result |
|---|---|
| Tell users to set `grad_dtype` | It works already, but doubles the gradients' own memory too, and the optimizer must take float32 |
| Send 16 bits, and add in 32 at each hop | No more bytes, but each hop still rounds what it sends, so a ring gains nothing |
| An all-to-all, a float32 sum at each shard's owner, and an all-gather | No more bytes and one rounding, but a link between each two twins, which [trees](a-flat-sum.md) did away with |
| Make NCCL use a tree | `NCCL_ALGO` is for the whole process, so it would bind the script's own groups too |
| **Each 16 MB piece in float32, over NCCL with more than 16 replicas** | The default. Twice the bytes, two more passes over the buckets, and 32 MB of memory |
| Buckets in float32 | On request: `join(reduce_dtype=torch.float32)`. Twice the bytes, and buckets of twice the size |

At first only the last was offered, and it was off, so that results followed DDP's. That left the default 34% off at our largest size. Up to
16 replicas a ring stays within twice a tree's error, so the default adds no bytes there. `reduce_dtype=torch.bfloat16` keeps DDP's rounding.

The fused copy does not convert, so a bucket in float32 is filled by plain operators and hashed in a pass of its own. Neither way has been
timed on a GPU.
