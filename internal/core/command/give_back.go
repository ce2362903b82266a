package command

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// If the reply to a pop can reach no client, whoever holds it gives its items back. See spec/giving_back.md.

// pushItemsMax and pushBytesMax keep each push far within what a request may have, however much one pop took.
const pushItemsMax, pushBytesMax = 1000, 1 << 20

// PushBack takes a key, the two numbers of its pop's Popped, and the name and the other arguments of a push.
// It does nothing if the key has been deleted since. If it creates the key, that gets the life which it was given last.
const PushBack = "push-back"

// A Popped is what a leader says of the key that it pops from.
type Popped struct {
	life     int64 // It is in milliseconds, or 0 if the key does not expire.
	poppedAt int64 // See beginTrail.
}

func init() {
	register(Row{Name: PushBack, Arity: -6, Flags: Write | Internal, Keys: oneKey, Run: pushBack})
}

func isPush(name string) bool {
	return name == "lpush" || name == "rpush" || name == "zadd" || name == "sadd"
}

func pushBack(c *Call, args [][]byte) error {
	key, name := args[1], string(args[4])
	life, isLife := wire.ParseInt(args[2])
	poppedAt, isNumber := wire.ParseInt(args[3])
	if !isLife || !isNumber || min(life, poppedAt) < 0 || !isPush(name) || name == "zadd" && len(args) < 7 {
		return ErrSyntax
	}
	_, _, present := c.Get(key)
	isDeleted, life := c.sincePop(key, uint64(poppedAt), life)
	if isDeleted {
		c.Reply.Int(0)
		return nil
	}
	err := table[name].Run(c, slices.Concat([][]byte{args[4], key}, args[5:]))
	if err == nil && !present && life > 0 {
		c.Expire(key, expiryAfter(kv.MillisUp(c.logTime), life))
	}
	return err
}

// tellingLife is for a pop whose only key comes first.
func tellingLife(pop function) function {
	return func(c *Call, args [][]byte) error {
		if c.tellsLife && c.has(args[1]) {
			c.tellLife(args[1])
		}
		return pop(c, args)
	}
}

// tellLife comes before the reply of a pop. It makes that the last of three values, of which the others are its Popped.
func (c *Call) tellLife(key []byte) {
	if !c.tellsLife {
		return
	}
	life := int64(0)
	if _, expiry, _ := c.Get(key); expiry != kv.Never {
		life = max(1, c.showExpiry(expiry, milliseconds))
	}
	c.Reply.Array(3)
	c.Reply.Int(life)
	c.Reply.Int(int64(c.beginTrail(key)))
}

// cutLife is for a cursor at the reply of a pop, which has no number of its own.
func cutLife(items *reply.Cursor) (was Popped) {
	if rest := *items; rest.Next().Children() == 3 {
		if life := rest.Next(); life.Kind == reply.Int {
			was = Popped{life.Int, rest.Next().Int}
			*items = rest
		}
	}
	return was
}

// WithoutLives returns the reply that the batch's client is to get.
func (b *Batch) WithoutLives(values *reply.Values) reply.Cursor {
	items := values.Cursor()
	if b.isPop() {
		cutLife(&items)
	}
	if !b.Joined || values.First().Kind != reply.Array {
		return items
	}
	var shown reply.Values
	shown.Add(items.Next())
	for part := range b.Requests() {
		if part.rows[0].pops {
			cutLife(&items)
		}
		for range part.Len() {
			shown.AddValue(&items)
		}
	}
	return shown.Cursor()
}

func (b *Batch) isPop() bool { return !b.Transaction && len(b.rows) == 1 && b.rows[0].pops }

// GivesBack reports whether the batch is a pop whose items are to be given back. A client that sent a token can fetch the reply again.
func (b *Batch) GivesBack() bool { return b.isPop() && !b.HasToken() }

// eachPop yields the pops that are requests of a Joined batch, or else the batch itself if it is one, each with a cursor at its reply.
func (b *Batch) eachPop(values *reply.Values) iter.Seq2[*Batch, reply.Cursor] {
	return func(yield func(*Batch, reply.Cursor) bool) {
		items := values.Cursor()
		if b.isPop() {
			yield(b, items)
		} else if b.HasPops() && b.Joined && items.Next().Kind == reply.Array {
			for part := range b.Requests() {
				if part.rows[0].pops && !yield(part, items) {
					return
				}
				for range part.Len() {
					for range items.Value() {
					}
				}
			}
		}
	}
}

// GiveBack returns the writes that put the items of the batch's reply back where they were, in the order in which to run them.
// There are none if it took nothing. They share no memory with the batch or the reply.
func (b *Batch) GiveBack(popped *reply.Values) (pushes []Batch) {
	var all [][]Batch
	for pop, items := range b.eachPop(popped) {
		all = append(all, pop.pushesFor(items))
	}
	slices.Reverse(all)
	return slices.Concat(all...)
}

func (b *Batch) pushesFor(items reply.Cursor) (pushes []Batch) {
	var words [][]byte // The key comes first. An item of a sorted set is its member and then its score.
	if b.rows[0].Keys == oneKey {
		words = append(words, b.firstArgument())
	}
	was := cutLife(&items)
	for item := range items.Value() {
		if item.Kind == reply.Bulk || item.Kind == reply.Double {
			words = append(words, item.Bytes)
		}
	}
	if len(words) < 2 {
		return nil
	}
	name, head, left := b.pushName(), words[:1:1], words[1:]
	slices.Reverse(left) // The first item that was popped must be the last that is pushed. This also puts each score before its member.
	step := 1
	if name == "zadd" {
		head, step = append(head, []byte("nx")), 2 // A member that has been added again keeps its newer score.
	}
	if was != (Popped{}) {
		name, head = PushBack, slices.Insert(head, 1, strconv.AppendInt(nil, was.life, 10), strconv.AppendInt(nil, was.poppedAt, 10), []byte(name))
	}
	for len(left) > 0 {
		n := step
		for bytes := len(left[n-1]); n < min(len(left), pushItemsMax) && bytes < pushBytesMax; bytes += len(left[n-1]) {
			n += step
		}
		push := New(name, slices.Concat(head, left[:n])...)
		push.Slot = b.Database().Slot(words[0])
		pushes, left = append(pushes, push), left[n:]
	}
	return pushes
}

// Words returns a pop, or one of those pushes, as the command that a client would send.
func (b *Batch) Words() [][]byte {
	args, _ := cutArgs(b.args, nil)
	if b.rows[0].Name == PushBack {
		return slices.Concat(args[4:5], args[1:2], args[5:])
	}
	return args
}

// Aside is for one of those pushes, whose key has got another type. It returns the same push to a key that is kept for such items, and that key.
// Neither the life nor the trail of the first key says anything about that one.
func (b *Batch) Aside() (push Batch, key string) {
	words, kind := b.Words(), kv.List
	switch string(words[0]) {
	case "zadd":
		kind = kv.SortedSet
	case "sadd":
		kind = kv.Set
	}
	key = "tappet:undelivered:" + kind.String() + ":" + string(words[1])
	key = key[:min(len(key), kv.KeyBytesMax)]
	words[1] = []byte(key)
	push = New(string(words[0]), words[1:]...)
	push.Slot = placement.DatabaseOf(b.Slot).Slot(words[1])
	return push, key
}

// Clone returns a copy of a pop that outlasts the batch's buffers.
func (b *Batch) Clone() Batch {
	return Batch{Slot: b.Slot, rows: slices.Clone(b.rows), args: slices.Clone(b.args), flags: b.flags, blocks: b.blocks, pops: b.pops}
}

// pushName returns the command that adds where the batch pops.
func (b *Batch) pushName() string {
	switch strings.TrimPrefix(b.rows[0].Name, "b") {
	case "lpop":
		return "lpush"
	case "rpop":
		return "rpush"
	case "spop":
		return "sadd"
	case "lmpop":
		args, _ := cutArgs(b.args, nil)
		if end := args[b.rows[0].Keys.First+b.CountKeys()]; is(end, "left") {
			return "lpush"
		}
		return "rpush"
	}
	return "zadd"
}
