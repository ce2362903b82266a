package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// Send runs any command whose first argument is a key. The other arguments may be strings, bytes or numbers.
// Like every call, it takes effect once or not at all, however often it has to be sent.
//
//	c.Send(ctx, "ZADD", "{train:12}:free", 1.5, "seat:4")
//
// A command that blocks, such as BLPOP, waits through failovers and holds up no other call. If ctx ends
// first, the outcome is unknown, so give the command a timeout that is shorter than that of ctx.
//
// The error is the call's, or else a [CommandError]. For a command whose first argument is not a key, such as ZUNION, give [Client.Do] the kind [Other].
func (c *Client) Send(ctx context.Context, name, key string, args ...any) (Reply, error) {
	words, err := appendWords([]string{name, key}, args)
	if err != nil {
		return Reply{}, err
	}
	r := c.Do(ctx, Command{Kind: Other, Keys: words[1:2], Args: words})
	return r.Reply, cmp.Or(r.Err, r.Reply.Err)
}

func appendWords(words []string, args []any) ([]string, error) {
	for _, arg := range args {
		switch arg := arg.(type) {
		case string:
			words = append(words, arg)
		case []byte:
			words = append(words, string(arg))
		case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, float32, float64:
			words = append(words, fmt.Sprint(arg))
		default:
			return nil, fmt.Errorf("%w: an argument must be a string, bytes or a number, and not a %T", ErrNotDone, arg)
		}
	}
	return words, nil
}

// A Reply is what a command answered.
type Reply struct {
	Null  bool
	Text  string  // A string, a status such as OK, or the digits of a number.
	Int   int64   // An integer.
	Items []Reply // The items of an array or a set. In a map, and with WITHSCORES, names and values alternate.
	Err   error   // A CommandError, or nil.
}

// A CommandError is an error that a command gave as its reply, such as WRONGTYPE. It begins with its code.
// The call was done, and the command changed nothing, unless it is a script that chose to return the error.
type CommandError string

func (e CommandError) Error() string { return string(e) }

// Float returns the reply as a number, such as a score.
func (r Reply) Float() (float64, error) { return strconv.ParseFloat(r.Text, 64) }

// Strings returns the Text of each item.
func (r Reply) Strings() []string {
	texts := make([]string, len(r.Items))
	for i, item := range r.Items {
		texts[i] = item.Text
	}
	return texts
}

// Map pairs up the items, as for HGETALL.
func (r Reply) Map() map[string]string {
	pairs := make(map[string]string, len(r.Items)/2)
	for i := 0; i+1 < len(r.Items); i += 2 {
		pairs[r.Items[i].Text] = r.Items[i+1].Text
	}
	return pairs
}

// spelledOut reports whether the caller gives the words. The client then cannot tell whether they write, and assumes so.
func (c *Command) spelledOut() bool { return c.Kind >= Other }

// encodeSpelledOut writes a resp.Batch, whose answer keeps the errors of commands apart from those of the store.
func (c *Command) encodeSpelledOut(r *dispatch.Request) {
	commands, mode := c.Queued, resp.AsTransaction
	switch c.Kind {
	case Other:
		commands, mode = [][]string{c.Args}, 0
	case Eval:
		commands, mode = [][]string{c.Script.wordsBySHA(c.Keys, c.Args)}, 0
	}
	var encoded []byte
	for _, args := range commands {
		encoded = binary.AppendUvarint(encoded, uint64(len(args)))
		for _, arg := range args {
			encoded = wire.AppendBytes(encoded, []byte(arg))
		}
	}
	if c.Database != 0 {
		mode |= resp.InDatabase
	}
	r.Batch(c.routingKey(), mode, "", encoded)
}

// export copies a reply that came in the version resp.Exact.
func export(r *dispatch.Reply) Reply {
	switch {
	case r.IsNull():
		return Reply{Null: true}
	case r.Kind() == '!':
		return Reply{Err: CommandError(r.Text())}
	case r.Kind() == ':' || r.Kind() == '#':
		return Reply{Int: r.Int(), Text: strconv.FormatInt(r.Int(), 10)}
	}
	exported := Reply{Text: r.Text()}
	exported.Items = slices.Grow(exported.Items, len(r.Items()))
	for i := range r.Items() {
		exported.Items = append(exported.Items, export(&r.Items()[i]))
	}
	return exported
}
