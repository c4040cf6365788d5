# Reading other programs' words from their source

## The problem

Thirteen incidents, written from public reports and from the programs' source, all had wrong answers.
PyTorch 2.16 was called supported, and none of its NCCL time-outs was recognized. Our patterns had
been written from pasted logs, so they knew only the forms that people had happened to paste.

## What we did

| Program | Checked against | Found |
|---|---|---|
| PyTorch | The strings of the CUDA libraries of 2.11, 2.14, 2.15 and 2.16. 2.12 and 2.13 were not read | nccl2's time-out names no operation, and is followed by an abort that says "timeout" too |
| Slurm | Every message about a failed node in the controller's source | Seven forms that were unknown, or not sifted by job. An array's last task has the array's own number |
| NCCL 2.32, Gloo | Their source | The level `ATTN`, and four lines on wrong sizes |
| Xids | NVIDIA's catalogue | 167 and 169 have no action, and 43 is to be ignored. So are two subcodes of 149, where we expected one |

Giving nccl2's abort the kind of its time-out would have lost the wait's length, since a later line of
one kind replaces the earlier. It has a kind of its own.

Live, a wrong size was still not quoted after its pattern was added. Gloo aborts from its own thread,
so the rank has noticed nothing, and the agent sent the line in the bulk lane. That kind is now urgent.

## Exports

The format was decided by a file's first line, so a title row silently lost every host's name. Of 53
variants of one CSV export, 7 were misread. Now none is, nor any of 45 variants of a JSON array.

| Option | Why not |
|---|---|
| Skip a list of known preambles | The next one is misread in silence |
| Take the first line that looks like a header | A script that prints a table turns its log into an export |
| Load a JSON document whole | An export can be larger than memory |
| Pad rows with blank lines, to keep line numbers | A traceback's exception is known by its distance from the last frame |

So rows may begin in any of the first 100 lines, if most lines below them are rows too. A document is
read through a window, and any object with a message is a row. Each line remembers its number in the
file, which also lets a message span lines. What is no row is read as text, and a note says so.
