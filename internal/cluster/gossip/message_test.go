package gossip

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestALongMessageArrivesWholeInShortParts(t *testing.T) {
	sent := message{version: 7, encodedMap: []byte("map")}
	for node := range placement.NodeID(1000) {
		sent.reports = append(sent.reports, sealed{node, 9, bytes.Repeat([]byte{byte(node)}, 150)})
	}
	var stream bytes.Buffer
	if _, err := sent.write(&stream, nil); err != nil {
		t.Fatal(err)
	}
	var got message
	for stream.Len() > 0 {
		var part message
		buffer, err := part.read(&stream, nil)
		if err != nil || cap(buffer) > 2*partBytes {
			t.Fatalf("a part needed %d bytes: %v", cap(buffer), err)
		}
		got = message{part.version, append(got.encodedMap, part.encodedMap...), append(got.reports, part.reports...)}
	}
	if !reflect.DeepEqual(got, sent) {
		t.Errorf("got version %d, the map %q and %d reports, which is not what was sent", got.version, got.encodedMap, len(got.reports))
	}
}
