package rescue

import (
	"errors"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
)

func TestANodeRefusesTheFirstReleasesCommand(t *testing.T) {
	verbs := (&Agent{Member: new(cluster.Member)}).Verbs()
	for _, name := range []string{"survivors", "abandon", "refound"} {
		if _, err := verbs[name](t.Context(), []byte(`{"cluster":"c"}`)); !errors.Is(err, errEarlierCommand) {
			t.Errorf("%s ends with %v", name, err)
		}
	}
}
