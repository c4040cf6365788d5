"""`firstfault run`: one script, from launch to its end, in the foreground."""
