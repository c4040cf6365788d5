"""`firstfault bench`: `group` gathers its three commands."""
