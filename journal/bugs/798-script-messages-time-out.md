# B798: Messages of successful scripts time out in the relay, with no fault and no error

A model that tested queues and feeds found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "lost data", and it takes no fault.

Messages of successful scripts time out in the relay, with no fault and no error.



## State

It is open, and no fix has been tried yet. `open.TestScriptMessagesTimeOut` shows it, and is marked as expected to fail.
