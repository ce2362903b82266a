# B3017: an LPOP commits after its client has left

This bug is open. No fix has been built.

**Who found it.** A model that tested the proxy showed it. It is the first case of [B2043](2043-a-pop-takes-its-item-unseen.md).

**How it shows.** The proxy hears no node for 1.8 s. A client's `LPOP` times out after 1 s, and its resend gets `UNCERTAIN`. The job is then with no client and in no list.

**Cause.** Only blocking pops are given back.

**What a fix needs.** The proxy knows that it never wrote the reply, so it could push the item back. But a forwarder joins an `LPOP` with its neighbours into one batch, and settles a doubt only for a batch of one pop. The reply also lacks the key's life.
And every item that is given back can undo a deletion ([B3023](3023-a-deleted-key-returns.md)), so that should be fixed first. The record that it needs would serve here too.
