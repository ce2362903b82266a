# The main job with 40,000 connections

**The question.** On one machine a process may open only 20,000 files, so the generator cannot hold the main job's 40,000 connections.
At that size, with 60 groups and popular trains that change every 2 s, where does a request's time go? And what do clients see when a node returns with 8,000 connections to it, or is paused for 3 s?
Five servers and four generators are the fewest machines that answer it.
