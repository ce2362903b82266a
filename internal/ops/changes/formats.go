package changes

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/typed/textfile"
)

// A line is one change, or a gap. JSON has only Unicode, so other bytes go in a field of their own, as base64.
type line struct {
	ID          string  `json:"id"` // No other change in the cluster has the same.
	Feed        string  `json:"feed"`
	Database    uint8   `json:"db,omitempty"`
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

// A source tells a feed from all others in the cluster.
type source struct {
	stream   string
	database uint8
}

func sourceOf(f client.Feed) source { return source{f.Stream, f.Database} }

// sourceOfSlot stands for feeds whose names are no longer known.
func sourceOfSlot(slot uint16) source {
	if database := placement.DatabaseOf(slot); database != 0 {
		return source{"(unknown)", uint8(database)}
	}
	return source{stream: fmt.Sprintf("(unknown, in slot %d)", slot)}
}

func (s source) compare(other source) int { return strings.Compare(s.String(), other.String()) }

// key quotes the stream's name if JSON could not hold it, or if it would seem to be quoted.
func (s source) key() string {
	if utf8.ValidString(s.stream) && !strings.HasPrefix(s.stream, `"`) {
		return s.stream
	}
	return strconv.Quote(s.stream)
}

// String is the key in database 0, and in database 3 it is such as "feed"/3.
func (s source) String() string {
	if s.database == 0 {
		return s.key()
	}
	return fmt.Sprintf("%q/%d", s.stream, s.database)
}

func (s source) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *source) UnmarshalText(text []byte) (err error) {
	if *s = (source{stream: string(text)}); strings.HasPrefix(s.stream, `"`) {
		_, err = fmt.Sscanf(s.stream+"/0", "%q/%d", &s.stream, &s.database)
	}
	return err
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

func linesOf(stream source, changes []feed.Change) []byte {
	name, lines := stream.String(), make([]line, len(changes))
	for i, c := range changes {
		l := &lines[i]
		*l = line{ID: fmt.Sprint(c.ID, "@", name), Feed: stream.key(), Database: stream.database, Op: c.Op, Last: c.Last}
		l.Key, l.KeyBase64 = textOrBytes(client.Value{Data: c.Key, Found: true})
		l.Value, l.ValueBase64 = textOrBytes(c.Value)
		l.Old, l.OldBase64 = textOrBytes(c.Old)
	}
	return encodeLines(lines...)
}

func gapLine(stream source, after feed.ID, gap error) []byte {
	return encodeLines(line{ID: fmt.Sprint(after, "+gap@", stream), Feed: stream.key(), Database: stream.database, Op: "gap", Reason: gap.Error()})
}

// A cursor is what the file holds.
type cursor struct {
	Begun    bool                        `json:"begun"`
	Feeds    map[source]feed.ID          `json:"feeds"`
	Tallies  map[uint16]client.FeedTally `json:"tallies"`
	Unlisted []uint16                    `json:"unlisted,omitempty"`
}

func readCursor(path string) (c cursor, _ error) {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) { // Find out now whether it can be written.
		c.Feeds = map[source]feed.ID{}
		return c, writeCursor(path, c)
	} else if err != nil {
		return c, err
	}
	if err := json.Unmarshal(text, &c); err != nil || c.Feeds == nil {
		return c, fmt.Errorf("%s is not a cursor that 'tappet changes' wrote; to start from the oldest entries, name a file that does not exist", path)
	}
	return c, nil
}

func writeCursor(path string, c cursor) error {
	return wal.WriteFile(wal.OS{}, path, "", func(w io.Writer) error { return json.NewEncoder(w).Encode(c) })
}
