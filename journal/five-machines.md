# Tappet and Redis Cluster on five separate machines

## The question

On one machine Tappet holds 2.5 times Redis Cluster's load at a write p99 of 10 ms. There all 25 Redis processes share one disk, and a round trip costs next to nothing.
The first favours Tappet, which syncs one log for each node. So does the second, because Tappet waits for a majority and Redis does not.
Is the lead still there when each node has its own disk, and a network lies between them? One machine cannot answer that.
The smallest cluster that can is five servers, and enough generators that they are not the limit.
