package archiver

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

// B3060. The library waits up to 1.4 s in all before a fourth try, and up to 7.4 s before a tenth, which is past every limit here.
func TestARefusalIsReportedAfterAFewTries(t *testing.T) {
	var tries atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tries.Add(1)
		placetest.Refuse(w, r, http.StatusBadRequest, "ExpiredToken")
	}))
	defer service.Close()
	for _, variable := range (placetest.Service{S3: place.S3{Endpoint: service.URL, Region: "us-east-1", AccessKey: "test", SecretKey: "test"}}).Environment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	_, err := openDirect("s3://bucket", func(error) {}).Get(t.Context(), "label")
	if err == nil || !strings.Contains(err.Error(), "ExpiredToken") || tries.Load() > 4 {
		t.Errorf("%d tries gave %v", tries.Load(), err)
	}
}

// A hungPlace heeds no context, like a mount whose server has gone.
type hungPlace struct {
	place.Place
	back chan struct{}
}

func (p hungPlace) Create(context.Context, string, []byte) error {
	<-p.back
	return nil
}

func TestAPlaceThatHangsFailsItsCallsAndHoldsOnlyAFew(t *testing.T) {
	hung, failures := hungPlace{back: make(chan struct{})}, 0
	defer close(hung.back)
	d := &direct{place: hung, failed: func(error) { failures++ }}
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for i := range 2 * stuckMax {
		if err := d.Create(late, "a", nil); err == nil || errors.Is(err, context.DeadlineExceeded) != (i < stuckMax) {
			t.Fatalf("call %d gave %v", i, err)
		}
	}
	if d.stuck.Load() != stuckMax || failures != 2*stuckMax {
		t.Errorf("%d calls hang, and %d have been reported", d.stuck.Load(), failures)
	}
}
