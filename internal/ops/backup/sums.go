package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/typed/textfile"
)

// People make the list of checksums anew after they have copied a backup, so it is read in each form that sha256sum and its kin write.
var (
	plainSum  = regexp.MustCompile(`^(?P<sum>[0-9a-f]{64}|[0-9A-F]{64})[ \t]+\*?(?P<name>.+)$`)
	taggedSum = regexp.MustCompile(`^SHA2?-?256 ?\((?P<name>.+)\) ?= (?P<sum>[0-9a-f]{64})$`)
	ourFile   = regexp.MustCompile(`^(group-\d+|` + regexp.QuoteMeta(manifestName) + `)$`)
)

// readSums returns the checksums by file name. It leaves out the files that are no part of a backup, such as the list itself.
func readSums(ctx context.Context, p place.Place) (map[string]string, error) {
	path := place.Path(p, sumsName)
	text, err := place.Read(ctx, p, sumsName)
	if errors.Is(err, place.ErrUnavailable) {
		return nil, err
	} else if err == nil {
		text, err = textfile.Decode(path, text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a finished backup: %w", p, err)
	}
	sums := map[string]string{}
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.Trim(line, " \t"); line == "" || line[0] == '#' {
			continue
		}
		sum, name, ok := parseSum(line)
		if !ok {
			return nil, fmt.Errorf("line %d of %s is not a SHA-256 checksum and a file's name; put the backup's own list back, or use another copy", i+1, path)
		}
		if earlier, listed := sums[name]; listed && earlier != sum {
			return nil, fmt.Errorf("%s has two different checksums for %s; put the backup's own list back, or use another copy", path, name)
		}
		if ourFile.MatchString(name) {
			sums[name] = sum
		}
	}
	return sums, nil
}

func parseSum(line string) (sum, name string, ok bool) {
	for _, form := range []*regexp.Regexp{plainSum, taggedSum} {
		if parts := form.FindStringSubmatch(line); parts != nil {
			path := parts[form.SubexpIndex("name")]
			return strings.ToLower(parts[form.SubexpIndex("sum")]), path[strings.LastIndexAny(path, `/\`)+1:], true
		}
	}
	return "", "", false
}
