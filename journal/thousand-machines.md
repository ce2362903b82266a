# A thousand machines

## The question

The brief names 1,000 small machines, and Tappet has never run on more than 100. On one machine, [1,000 nodes](thousand-by-default.md) formed and answered correctly,
but they used up its cores, and the median request waited 3 s. So that run cannot say whether clients are served again within 5 s of a fault at this size.
Fewer machines with many nodes on each cannot either, since their nodes share each failure, each clock and each link.

Through clock skew, delay and drops, a partition, and the loss of 1% of the machines: is every history valid, are clients served again within 5 s, and are the lost replicas rebuilt unaided?
