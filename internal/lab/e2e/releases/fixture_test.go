package releases

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

const (
	writers    = 8
	ledgerFile = "ledger.json"
	// Expiry goes by the log's own clock, which stands still while a fixture lies in testdata.
	longHold, shortHold = time.Hour, time.Millisecond
)

// A ledger says how many of each writer's writes had been acknowledged.
type ledger struct {
	AtBackup, AtKill [writers]int
	Tokens           []string // with each of which "tickets" was incremented, in order and before the backup
	Typed            bool     // The backup and the directories have typedKeys too. Releases before 1.0 stored only strings.
}

// A write follows from its writer and its number, so a fixture needs no list of them.
type write struct {
	key, value string
	hold       time.Duration
	deleted    bool // as part of the same write
}

func writeOf(writer, n int) write {
	w := write{key: fmt.Sprint("seat:", writer, ":", n), value: fmt.Sprint("sold\x00\xff\r\n", writer, ":", n)}
	switch {
	case writer == 0 && n%100 == 0:
		w.value = strings.Repeat(w.value, 1<<17)[:1<<20]
	case n%10 == 1:
		w.hold = longHold
	case n%10 == 2:
		w.hold = shortHold
	case n%10 == 3:
		w.deleted = true
	case n%10 == 4:
		w.value = ""
	case n%50 == 5:
		w.value = strings.Repeat(w.value, 2000)
	}
	return w
}

// typedKeys has a key of each kind besides strings: the commands that made it, and what some others must then say.
var typedKeys = []struct {
	writes []string
	reads  map[string]string
}{
	{[]string{"HSET h a 1 b 2 c 3", "HDEL h b"}, map[string]string{"HMGET h a b c": "[1 <nil> 3]", "HLEN h": "2"}},
	{[]string{"RPUSH l a b c d", "LPOP l", "LINSERT l BEFORE d x"}, map[string]string{"LRANGE l 0 -1": "[b c x d]"}},
	{[]string{"SADD s a b c", "SREM s a"}, map[string]string{"SMISMEMBER s a b c": "[0 1 1]"}},
	{[]string{"ZADD z 3 c 1 a 2.5 b 9 d", "ZREMRANGEBYSCORE z 9 9"}, map[string]string{"ZRANGE z 0 -1 WITHSCORES": "[a 1 b 2.5 c 3]"}},
	{
		[]string{"XADD x 1-1 f a", "XADD x 2-1 f b", "XGROUP CREATE x g 0", "XREADGROUP GROUP g ann COUNT 1 STREAMS x >"},
		map[string]string{"XRANGE x - +": "[[1-1 [f a]] [2-1 [f b]]]", "XPENDING x g": "[1 1-1 1-1 [[ann 1]]]"},
	},
	{[]string{"SADD here a", "SADD there b", "SUNIONSTORE both here there"}, map[string]string{"SMISMEMBER both a b": "[1 1]"}}, // across groups
}

func wordsOf(command string) (words []any) {
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	return words
}

// A fixture is an archive of testdata, unpacked.
type fixture struct {
	ledger
	dirs   []string // of the nodes, which were named as these are
	backup string
}

func unpack(t *testing.T, name string) (f fixture) {
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	e2e.NoError(t, err)
	defer archive.Close()
	top := t.TempDir()
	e2e.NoError(t, os.CopyFS(top, archive))
	text, err := os.ReadFile(filepath.Join(top, ledgerFile))
	e2e.NoError(t, err)
	e2e.NoError(t, json.Unmarshal(text, &f.ledger))
	f.backup = filepath.Join(top, "backup")
	f.dirs, err = filepath.Glob(filepath.Join(top, "n*"))
	e2e.NoError(t, err)
	return f
}
