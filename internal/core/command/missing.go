package command

import (
	"fmt"
	"strings"
)

// missing has the families of Redis's commands that Tappet lacks, with what to tell someone who sends one.
var missing = []struct{ names, advice string }{
	{"module", "Tappet has no modules"},
	{"pfadd pfcount pfmerge", "Tappet has no HyperLogLog; a set counts exactly"},
	{"geoadd geodist geohash geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore",
		"Tappet has no geo commands"},
	{"move swapdb", "each database is in a group of its own, so read the keys from one and write them to the other"},
	{"dump restore migrate", "copy data with 'tappet import', or with 'tappet backup' and 'tappet restore'"},
	{"save bgsave lastsave bgrewriteaof", "every answered write is already on disk; 'tappet backup' makes a copy"},
	{"acl", "users have roles, which 'tappet credentials' manages"},
	{"monitor", "'tappet top' shows the busiest keys and clients"},
}

// ErrUnknown returns the error for a name that no command has.
func ErrUnknown(name []byte) error {
	var w Word
	advice := "COMMAND LIST names those that Tappet has"
	if known, found := adviceFor[string(w.Of(name))]; found {
		advice = known
	}
	return Failure(fmt.Sprintf("ERR unknown command '%.64s'; %s", name, advice))
}

var adviceFor = map[string]string{}

func init() {
	for _, family := range missing {
		for name := range strings.FieldsSeq(family.names) {
			adviceFor[name] = family.advice
		}
	}
}
