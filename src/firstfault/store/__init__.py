"""The evidence store: a grow-only set of batches, on disk at every coordinator.

core, messages, holdings   one lane, as a pure core
gaps, repair               fetching from peers what is missing
segments, logfile, disk    the files
extent, wholeness          whether they hold all that they should
reader                     queries, with or without a coordinator
copies                     what a post has been stored as before
wording, indexer           the index for searches for text
"""
