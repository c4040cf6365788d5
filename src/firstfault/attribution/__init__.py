"""From a bundle of evidence to a verdict, as a pure function."""
