package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
)

// An op is one line of a history, in the documented format.
type op struct {
	Op      string    `json:"op"`
	Keys    []string  `json:"keys"`
	Values  []string  `json:"values,omitempty"`
	If      string    `json:"if,omitempty"`
	Expect  string    `json:"expect,omitempty"`
	By      int64     `json:"by,omitempty"`
	TTL     int64     `json:"ttl_ms,omitempty"`
	KeepTTL bool      `json:"keep_ttl,omitempty"`
	Call    int64     `json:"call"`
	Return  int64     `json:"return,omitempty"`
	Outcome string    `json:"outcome"`
	Saw     []*string `json:"saw,omitempty"`

	token    string
	blind    bool // a set that does not ask what it found
	loading  bool // its last attempt got LOADING
	last     bool // a read made after the load had stopped
	optional bool // for Porcupine: it may not have happened at all
	resent   bool // an attempt with an unknown outcome was followed by another
}

// command spells the op as a client would send it.
func (o *op) command() []string {
	var args []string
	key, count := o.Keys[0], strconv.Itoa(len(o.Keys))
	switch {
	case o.Op == "get" && len(o.Keys) == 1:
		return []string{"GET", key}
	case o.Op == "get":
		return append([]string{"MGET"}, o.Keys...)
	case o.Op == "incr":
		args = []string{"INCRBY", key, fmt.Sprint(o.By)}
	case o.Op == "expire":
		args = []string{"PEXPIRE", key, fmt.Sprint(o.TTL)}
	case o.Op == "del" && o.If == "equals":
		args = slices.Concat([]string{"MDELIFEQ", count}, o.Keys, []string{o.Expect})
	case o.Op == "del" && len(o.Keys) == 1:
		args = []string{"GETDEL", key}
	case o.Op == "del":
		args = append([]string{"DEL"}, o.Keys...)
	case len(o.Keys) == 1 && o.blind:
		args = append([]string{"SET", key, o.Values[0]}, o.options()...)
	case len(o.Keys) == 1:
		args = append([]string{"SET", key, o.Values[0], "GET"}, o.options()...)
	default:
		args = []string{"MSETEX", count}
		for i, key := range o.Keys {
			args = append(args, key, o.Values[i])
		}
		args = append(args, o.options()...)
	}
	if o.token != "" {
		args = append([]string{"ONCE", key, o.token}, args...)
	}
	return args
}

func (o *op) options() (args []string) {
	switch o.If {
	case "absent":
		args = []string{"NX"}
	case "present":
		args = []string{"XX"}
	case "equals":
		args = []string{"IFEQ", o.Expect}
	case "differs":
		args = []string{"IFNE", o.Expect}
	}
	if o.KeepTTL {
		return append(args, "KEEPTTL")
	} else if o.TTL > 0 {
		return append(args, "PX", fmt.Sprint(o.TTL))
	}
	return args
}

// answer records a reply that is not an error.
func (o *op) answer(reply any) {
	o.Return, o.Outcome, o.Saw = now(), "ok", nil
	text := func(v any) *string {
		if v == nil {
			return nil
		}
		return new(fmt.Sprint(v))
	}
	if o.blind && len(o.Keys) == 1 {
		if reply == nil {
			o.Outcome = "refused"
		}
		return
	}
	switch r := reply.(type) {
	case []any:
		for _, v := range r {
			o.Saw = append(o.Saw, text(v))
		}
	case int64:
		if o.Op == "incr" {
			o.Saw = []*string{text(r)}
		} else if r == 0 && o.If != "" {
			o.Outcome = "refused"
		}
	default:
		o.Saw = []*string{text(r)}
		if !o.allows(o.Saw[0]) {
			o.Outcome = "refused"
		}
	}
}

func (o *op) answered() bool { return o.Outcome == "ok" || o.Outcome == "refused" }

// allows says whether the op's condition holds for a value, which is nil if absent.
func (o *op) allows(value *string) bool {
	switch o.If {
	case "absent":
		return value == nil
	case "present":
		return value != nil
	case "equals":
		return value != nil && *value == o.Expect
	case "differs":
		return value == nil || *value != o.Expect
	}
	return true
}

func writeHistory(path string, families ...[]*op) string {
	file := must(os.Create(path))
	defer file.Close()
	out := bufio.NewWriter(file)
	lines := json.NewEncoder(out)
	for _, ops := range families {
		for _, o := range ops {
			check(lines.Encode(o))
		}
	}
	check(out.Flush())
	return path
}
