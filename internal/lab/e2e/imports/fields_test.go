package imports

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// The trains take a bulk, one page with several writes, and many pages. Some holds end while they are being copied.
func TestFieldsThatExpireMoveInAndOut(t *testing.T) {
	t.Parallel()
	from, to := e2e.StartRedisAs(t, valkey), e2e.StartRedisAs(t, valkey)
	source, last := connect(t, resp.Dialer{}, from), connect(t, resp.Dialer{}, to)
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	const fill = `for i = 1, tonumber(ARGV[1]) do
		if i % 4 == 0 then redis.call('hset', KEYS[1], i, 'sold') else redis.call('hsetex', KEYS[1], 'ex', 1800 + 3600 * (i % 7), 'fields', 1, i, 'held') end
	end`
	for _, seats := range []int{1, 5, 99, 3000} {
		source.do("EVAL", fill, "1", "train"+strconv.Itoa(seats), strconv.Itoa(seats))
	}
	source.run("EXPIRE train5 5400\nHSET busy sold ann")
	for i := range 20 {
		source.do("HSETEX", "busy", "PX", strconv.Itoa(1+100*i), "FIELDS", "1", strconv.Itoa(i), "held")
	}
	source.run("HSETEX brief PX 300 FIELDS 1 a held")
	if out, err := imports(t, c, from); err != nil {
		t.Fatal(err, out)
	}
	for _, side := range []side{source, cluster} {
		side.await("sold", "HKEYS", "busy")
		side.await("5", "DBSIZE")
	}
	wantSame(t, source.dump(), cluster.dump())
	mustExport(t, c, to, "5 keys are verified")
	wantSame(t, source.dump(), last.dump())
}

// Putting keys back goes through the importer too.
func TestAHoldThatIsPutBackStillExpires(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	url, dir := c.URL(c.Nodes[0].Addr), filepath.Join(t.TempDir(), "backup")
	cluster.run("HSET train 4A sold\nHSETEX train EX 5400 FIELDS 1 4B held")
	want := cluster.dump()
	_, err := c.Tappet(t.Context(), "backup", url, dir)
	e2e.NoError(t, err)
	cluster.do("DEL", "train")
	_, err = c.Tappet(t.Context(), "restore", "--match", "*", url, dir)
	e2e.NoError(t, err)
	wantSame(t, want, cluster.dump())
}
