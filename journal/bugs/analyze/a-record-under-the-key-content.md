# A record under the key `content` was taken for training data

**Found by.** The author of [the fix for quoted data](data-that-quotes-an-error.md).

**How it showed.** `{"level": "error", "content": "NVRM: Xid ..."}` convicted nobody.

**Cause.** Samples of data have that key too, and nothing else in the row was looked at.

**Fix.** In a file of such rows, `content` or `text` is the message if the row has a log level and no other message. A time is not
enough, since web corpora have one. Nor is any `level`, since a set of maths problems has that.

**What no fix can reach.** A row with that key and no level is byte for byte a sample that quotes an Xid.
`test_a_record_in_a_row_of_json_with_no_level` in `tests/analyze/test_open.py` is expected to fail.

**Test.** The last two tests of `tests/analyze/test_exports.py`.
