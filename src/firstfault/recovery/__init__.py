"""From a verdict to a plan, and the job state that the records add up to."""
