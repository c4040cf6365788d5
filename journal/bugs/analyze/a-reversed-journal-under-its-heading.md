# A reversed journal was read backwards under its heading

**Found by.** An independent model tester (tools-n2).

**How it showed.** The output of `journalctl -r` began with `-- Logs begin at`, and a plain `KeyError` went unattributed.

**Cause.** A file's form is known by its first line, and that heading was not among the forms.

**Fix.** It is, in both of its wordings.

**Test.** `test_a_journal_with_its_latest_line_first_may_have_a_heading` in `tests/analyze/test_exports.py`.
