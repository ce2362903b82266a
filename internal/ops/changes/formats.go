package changes

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A line is one change, or a gap. JSON has only Unicode, so other bytes go in a field of their own, as base64.
type line struct {
	ID          string  `json:"id"` // No other change in the cluster has the same.
	Feed        string  `json:"feed"`
	Op          feed.Op `json:"op"`
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Old         *string `json:"old,omitempty"`
	OldBase64   []byte  `json:"old_base64,omitempty"`
	Last        bool    `json:"last,omitempty"`
	Reason      string  `json:"reason,omitempty"`
}

func textOrBytes(v client.Value) (*string, []byte) {
	switch {
	case !v.Found:
		return nil, nil
	case utf8.ValidString(v.Data):
		return &v.Data, nil
	}
	return nil, []byte(v.Data)
}

// nameOf quotes a stream's name if JSON could not hold it, or if it would seem to be quoted.
func nameOf(stream string) string {
	if utf8.ValidString(stream) && !strings.HasPrefix(stream, `"`) {
		return stream
	}
	return strconv.Quote(stream)
}

func encodeLines(lines ...line) []byte {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	for _, l := range lines {
		_ = e.Encode(l) // Neither a line nor a buffer can fail.
	}
	return b.Bytes()
}

func linesOf(stream string, changes []feed.Change) []byte {
	name, lines := nameOf(stream), make([]line, len(changes))
	for i, c := range changes {
		l := &lines[i]
		*l = line{ID: fmt.Sprint(c.ID, "@", name), Feed: name, Op: c.Op, Last: c.Last}
		l.Key, l.KeyBase64 = textOrBytes(client.Value{Data: c.Key, Found: true})
		l.Value, l.ValueBase64 = textOrBytes(c.Value)
		l.Old, l.OldBase64 = textOrBytes(c.Old)
	}
	return encodeLines(lines...)
}

func gapLine(stream string, after feed.ID, gap error) []byte {
	name := nameOf(stream)
	return encodeLines(line{ID: fmt.Sprint(after, "+gap@", name), Feed: name, Op: "gap", Reason: gap.Error()})
}

// A cursor is what the file holds.
type cursor struct {
	Begun bool               `json:"begun"`
	Feeds map[string]feed.ID `json:"feeds"`
}

func readCursor(path string) (positions map[string]feed.ID, begun bool, _ error) {
	positions = map[string]feed.ID{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) { // Find out now whether it can be written.
		return positions, false, writeCursor(path, positions, false)
	} else if err != nil {
		return nil, false, err
	}
	var c cursor
	if err := json.Unmarshal(text, &c); err != nil || c.Feeds == nil {
		return nil, false, fmt.Errorf("%s is not a cursor that 'tappet changes' wrote; to start from the oldest entries, name a file that does not exist", path)
	}
	for name, id := range c.Feeds {
		if stream, err := strconv.Unquote(name); err == nil && name[0] == '"' {
			name = stream
		}
		positions[name] = id
	}
	return positions, c.Begun, nil
}

func writeCursor(path string, positions map[string]feed.ID, begun bool) error {
	c := cursor{begun, map[string]feed.ID{}}
	for stream, id := range positions {
		c.Feeds[nameOf(stream)] = id
	}
	return wal.WriteFile(wal.OS{}, path, "", func(w io.Writer) error { return json.NewEncoder(w).Encode(c) })
}
