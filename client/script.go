package client

import (
	"cmp"
	"context"
	"crypto/sha1"
	"fmt"
	"slices"
	"strconv"
)

// A Script is a Lua program, which reads and writes keys at one instant. Goroutines and clients may share it.
type Script struct{ source, sha string }

// NewScript returns a script. There is no need to load it, since a call sends the source to any node that lacks it.
func NewScript(source string) *Script {
	return &Script{source, fmt.Sprintf("%x", sha1.Sum([]byte(source)))}
}

// Eval runs a script on at least one key. The arguments are as for [Client.Send].
// The script takes effect once or not at all, however often it has to be sent. If its first key has a {tag}, it may use only the slots of its keys.
//
//	var take = client.NewScript(`return redis.call('zpopmin', KEYS[1], ARGV[1])`)
//	best, err := c.Eval(ctx, take, []string{"{train:12}:free"}, 4)
//
// The error is the call's, or else a [CommandError] that the script raised or returned. If it raised it, it changed nothing.
func (c *Client) Eval(ctx context.Context, script *Script, keys []string, args ...any) (Reply, error) {
	words, err := appendWords(nil, args)
	if err != nil {
		return Reply{}, err
	}
	r := c.Do(ctx, Command{Kind: Eval, Script: script, Keys: keys, Args: words})
	return r.Reply, cmp.Or(r.Err, r.Reply.Err)
}

// SHA returns the name by which EVALSHA runs the script.
func (s *Script) SHA() string { return s.sha }

// Words returns the EVAL command that runs the script, which is what a transaction needs.
func (s *Script) Words(keys []string, args ...string) []string {
	return slices.Concat([]string{"EVAL", s.source, strconv.Itoa(len(keys))}, keys, args)
}

// wordsBySHA is Words for a node that may have the script already.
func (s *Script) wordsBySHA(keys, args []string) []string {
	words := s.Words(keys, args...)
	words[0], words[1] = "EVALSHA", s.sha
	return words
}
