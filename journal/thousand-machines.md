# A thousand machines

## The question

The brief names 1,000 small machines, and Tappet has never run on more than 100. On one machine, [1,000 nodes](thousand-by-default.md) formed and answered correctly,
but they used up its cores, and the median request waited 3 s. So that run cannot say whether clients are served again within 5 s of a fault at this size.
Fewer machines with many nodes on each cannot either, since their nodes share each failure, each clock and each link.

Through clock skew, delay and drops, a partition, and the loss of 1% of the machines: is every history valid, are clients served again within 5 s, and are the lost replicas rebuilt unaided?

**We asked for 1,000 machines once, and could not have them.** The most on offer was 500. So that question stays open.

## A smaller question

This release has new gossip, twice the groups, and repairs, and none of that has met a fault among 1,000 *nodes* that had enough CPU. Do they serve again within 5 s, and rebuild 1% of their number?
A hundred machines of two cores, with ten nodes each, are the fewest of which one is 1%.
