package clients

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B862.
func TestIoredisPrefixesBothNamesOfAFeed(t *testing.T) {
	t.Parallel()
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", `import { Command } from "ioredis"; import "./keys.mjs";
		for (const words of ["f PREFIX s", "f MAXBYTES 9 prefix s"]) console.log(...new Command("FEED", words.split(" "), { keyPrefix: "p:" }).args);`)
	node.Dir = "../../../../examples/ioredis"
	if _, err := os.Stat(node.Dir + "/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install there", err))
	}
	if out, err := node.Output(); string(out) != "p:f PREFIX p:s\np:f MAXBYTES 9 prefix p:s\n" {
		t.Errorf("%v: %s", err, out)
	}
}
