"""From a bundle of evidence to a verdict, as a pure function. docs/attribution.md has the model.

In reading order: a `bundle` is reduced to `facts`, to each host's `reach`, to the `graph` of
obligations and to `controls`. `rules` tries each shape of proof on that `case`: `records`,
`unreachable`, `stalls`, `disagreements`, and last `elimination`. `chain` traces what each claim
explains, and the `verifier`, which imports none of this, checks its certificate.
"""
