# B803: A full node drops the messages of successful transactions

A model that tested queues and feeds found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "lost data", and it takes an ordinary fault.

A full node drops the messages of successful transactions.



## State

It is open, and no fix has been tried yet. `open.TestFullNodeDropsMessages` shows it, and is marked as expected to fail.
