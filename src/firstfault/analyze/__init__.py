"""From the files that a dead job left behind to an evidence bundle, for the same rules."""
