# Data that quotes an error was a hardware record

**Found by.** The project's own list of bugs.

**How it showed.** `text='my log says: uncorrectable ECC error encountered'` was read as a fatal record.

**Cause.** Only JSON's form of a sample was known.

**Fix.** An alarming word within the quotes of a value with a name such as `text` or `prompt` is a quotation.

**Test.** `tests/logs/test_quotations.py`.

**What failed, and costs.** Taking any quoted value would lose real records in `msg="..."`, so the names are a list.
