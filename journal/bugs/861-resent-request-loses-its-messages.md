# B861: A transaction that the proxy resends loses its messages

Its class is lost data. It takes an ordinary fault, which is a short loss of packets on the way to a publisher. It was found by a model that tested the clients and connectors.

## How it showed

A proxy briefly heard nothing from the leader of a seat, while a client sent it a transaction with a SET and a PUBLISH. The transaction succeeded. No node failed and no leader changed, yet a subscriber at the channel's own leader never got the message. With no loss of packets, it did. Unlike B812, there is no failover, and the subscriber's side has no sign of trouble. The script is `resent-request-loses-its-messages.py`.

## The promise

A message reaches every confirmed subscription, as long as no node fails and the channel's leader stays the same.

## The cause

`call.sendMessages` (internal/front/publish.go) hands the messages for other slots back to the forwarder with the reply, and `Client.passOn` (client/outbox.go) publishes them. A retry record has no messages, so a reply that is fetched again has none. By reading, the same holds for scripts, for the Go client, and for every channel in a numbered database.

## A possible fix

Keep the outbox with the token, return it with a repeated reply, and publish it under tokens that are derived from the first, so that it goes out at most once.

## State

It is open, and no fix has been tried yet. `open.TestResentRequestLosesItsMessages` shows it, and is marked as expected to fail.
