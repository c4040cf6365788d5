# A rehearsal's command replaced a real file

**Found by** the developers, as what was left of K19.

**How it showed.** `os.system("echo rehearsed > export")` left its output there. So did `cp`.

**Cause.** Python announces no write of another program.

**Fix.** It does announce the command. Each older file among its words is kept, and so are their namesakes in the folders among those.
If one has changed by the end, its original goes to `displaced`.

**Cost.** A command's inputs look like its outputs, so these copies have a budget. It was first the one for edits, which a checksum
then used up (torch-s9), and is now their own.

**What the first fix broke.** It put such files back. An independent model tester found that this undid the user's edit of a file that
`cp` had only read (torch-s5). Nothing says who changed it, so it is now left in place.

**Where it fails.** A name that the program works out, as in `> ex$(echo port)`, is in no event, and nor is a write by native code.
`test_a_rehearsal_puts_back_what_another_program_has_replaced` shows that, as an expected failure. A file over the budget is not kept.

**What failed.** We ran commands under an overlay mount of the working folder, in a mount namespace of their own. That did spare a file
whose name was worked out, and one of 300 MB that was edited in place, at the cost of a whole copy (0.3 s). But a mount below that folder
was empty, so a data set there could not be read. Renaming an older folder failed with `EXDEV`. What was written to a log folder there was
unseen outside, where the agents run. A file beside the folder was still replaced. We ran it only as root, and not under `run`.

**Tests.** `test_a_file_that_a_command_names_is_not_lost` and the two after it.
