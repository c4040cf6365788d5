"""From a bundle of evidence to a verdict, as a pure function.

In reading order: `bundle` is reduced to `facts`, and those to the wait-for `graph`. `rules` runs
`records`, `stalls`, `network` and `collectives` over one `case`, or `postmortem` for collected
files. `chain` traces each claim's symptoms into the `verdict`.
"""
