package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

func TestTheListOfReadingCommandsIsTheNodes(t *testing.T) {
	var want []string
	for row := range command.Rows() {
		if row.Flags&command.Read != 0 && row.Name != "batch" && !strings.HasPrefix(row.Name, "watch") && !strings.HasPrefix(row.Name, "wait") {
			want = append(want, row.Name)
		}
	}
	if slices.Sort(want); !slices.Equal(readingCommands, want) {
		t.Errorf("readingCommands should be %q", want)
	}
}

func TestWhichCommandsOnlyRead(t *testing.T) {
	one, two := []string{"{a}1"}, []string{"{a}1", "{b}1"}
	for want, commands := range map[bool][]Command{
		true: {
			{Kind: Get, Keys: one}, {Kind: Get, Keys: two}, {Kind: TimeToLive, Keys: one},
			{Kind: Other, Keys: one, Args: []string{"HGet", one[0], "f"}},
			{Kind: Transaction, Keys: one, Queued: [][]string{{"GET", one[0]}, {"TTL", one[0]}}},
		},
		false: {
			{Kind: Incr, Keys: one}, {Kind: Del, Keys: two},
			{Kind: Other, Keys: one, Args: []string{"HSET", one[0], "f", "v"}},
			{Kind: Transaction, Keys: one, Queued: [][]string{{"GET", one[0]}, {"DEL", one[0]}}},
		},
	} {
		for _, command := range commands {
			if p := (payload{Command: command}); p.OnlyReads() != want {
				t.Errorf("that %+v only reads should be %v", command, want)
			}
		}
	}
}
