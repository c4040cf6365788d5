# A rehearsal took a newer real file for its own

**Found by** a review of what a paused rehearsal can do, and by an independent model tester (tools-q1).

**How it showed.** A real run wrote a file after the rehearsal had begun, or the script touched it. The rehearsal then replaced it, and kept no copy.

**Cause.** Only a file's time said whose it was.

**Fix.** A rehearsal marks each path that it writes, and copies a newer file that it first finds there to `displaced`. A real file that it touches stays real.

**Options.** Keeping a newer file that is only deleted would bring back every draft of native code. Keeping one that is only appended to
would cut a live run's log short when it is put back. Neither is kept.

**What the first fix broke.** It put that file back. An independent model tester found that a data set which `gunzip` had made, and Python
had then cleaned, was left raw (torch-s2). Nothing tells a child's new file from another run's, so the copy is now only kept.

**Left.** A real run that writes between two of the rehearsal's own writes of one file lost that version, which is [mended](a-paused-rehearsal-lost-a-newer-file.md).

**Tests.** `test_a_file_that_another_run_wrote_after_the_rehearsal_began_is_not_lost` and the two after it.
