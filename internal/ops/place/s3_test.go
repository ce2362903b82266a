package place_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

// once applies a rule to the first request that matches. The test fails if none has.
func once(t *testing.T, matches func(*http.Request) bool, rule placetest.Rule) placetest.Rule {
	var struck atomic.Bool
	t.Cleanup(func() {
		if !struck.Load() {
			t.Error("the fault never struck")
		}
	})
	return func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if matches(r) && !struck.Swap(true) {
			rule(w, r, service)
		} else {
			service.ServeHTTP(w, r)
		}
	}
}

func loseAnswer(_ http.ResponseWriter, r *http.Request, service http.Handler) {
	service.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func sendHalf(w http.ResponseWriter, r *http.Request, service http.Handler) {
	whole := httptest.NewRecorder()
	service.ServeHTTP(whole, r)
	maps.Copy(w.Header(), whole.Header())
	w.WriteHeader(whole.Code)
	_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	w.(http.Flusher).Flush()
}

func breakOff(w http.ResponseWriter, r *http.Request, service http.Handler) {
	sendHalf(w, r, service)
	panic(http.ErrAbortHandler)
}

func isGet(r *http.Request) bool         { return r.Method == http.MethodGet }
func isConditional(r *http.Request) bool { return r.Header.Get("If-None-Match") != "" }

func stream(ctx context.Context, p place.Place, name string) error {
	return place.Write(ctx, p, name, func(w io.Writer) error { _, err := io.WriteString(w, name); return err })
}

func TestABucketBehindAFaultyGateway(t *testing.T) {
	s3, data := placetest.StartS3(t), make([]byte, 1<<20)
	rand.Read(data)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	must(t, s3.Open(t, "faults").Put(ctx, "data", bytes.NewReader(data)))
	read := func(p place.Place) error {
		return place.ReadChecked(ctx, p, "data", fmt.Sprintf("%x", sha256.Sum256(data)), func(r io.Reader) error { _, err := io.ReadAll(r); return err })
	}
	behind := func(t *testing.T, rule placetest.Rule) place.Place { return s3.Behind(t, rule).Open(t, "faults") }

	t.Run("B3049 a download goes on where it broke", func(t *testing.T) {
		must(t, read(behind(t, once(t, isGet, breakOff))))
	})
	t.Run("B3049 a download that cannot go on is no damage", func(t *testing.T) {
		for _, rule := range []placetest.Rule{breakOff, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			if r.Header.Get("Range") != "" {
				placetest.Refuse(w, r, http.StatusForbidden, "AccessDenied")
			} else {
				breakOff(w, r, service)
			}
		}} {
			if err := read(behind(t, rule)); !errors.Is(err, place.ErrUnavailable) || errors.Is(err, place.ErrChecksum) {
				t.Errorf("got %v", err)
			}
		}
	})
	t.Run("B3054 a download goes on where it stalled", func(t *testing.T) {
		gateway := s3.Behind(t, once(t, isGet, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			sendHalf(w, r, service)
			<-r.Context().Done()
		}))
		gateway.SilenceMax = 3 * time.Second
		must(t, read(gateway.Open(t, "faults")))
	})
	t.Run("B3057 every upload has a checksum", func(t *testing.T) {
		p := behind(t, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			if r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "" {
				placetest.Refuse(w, r, http.StatusBadRequest, "InvalidRequest")
			} else {
				service.ServeHTTP(w, r)
			}
		})
		must(t, errors.Join(p.Create(ctx, "locked/1", nil), p.Put(ctx, "locked/2", bytes.NewReader(data)), stream(ctx, p, "locked/3")))
	})
	t.Run("B3063 a Create whose answer is lost knows its object", func(t *testing.T) {
		p := behind(t, once(t, isConditional, loseAnswer))
		must(t, p.Create(ctx, "claim", nil))
		if err := p.Create(ctx, "claim", nil); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a second Create gave %v", err)
		}
	})
	t.Run("B3063 and so does an upload in parts", func(t *testing.T) {
		var completed atomic.Bool
		must(t, stream(ctx, behind(t, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			switch {
			case r.Method != http.MethodPost || !r.URL.Query().Has("uploadId"):
				service.ServeHTTP(w, r)
			case completed.Swap(true):
				placetest.Refuse(w, r, http.StatusNotFound, "NoSuchUpload")
			default:
				loseAnswer(w, r, service)
			}
		}), "parts"))
	})
	t.Run("B3067 a conflict is tried again", func(t *testing.T) {
		must(t, behind(t, once(t, isConditional, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			placetest.Refuse(w, r, http.StatusConflict, "ConditionalRequestConflict")
		})).Create(ctx, "contested", nil))
	})
	t.Run("B3061 unfinished uploads can be deleted", func(t *testing.T) {
		dying := behind(t, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			if r.Method != http.MethodPut && r.URL.Query().Has("uploadId") {
				placetest.Refuse(w, r, http.StatusForbidden, "AccessDenied")
			} else {
				service.ServeHTTP(w, r)
			}
		})
		if stream(ctx, dying, "old/base") == nil || stream(ctx, dying, "new/base") == nil {
			t.Fatal("an upload has finished")
		}
		var aborted atomic.Int32
		p := behind(t, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			if r.Method == http.MethodDelete {
				aborted.Add(1)
			}
			service.ServeHTTP(w, r)
		})
		for i, folder := range []string{"old/", "old/", "new/"} {
			if must(t, p.DeleteUnfinished(ctx, folder)); aborted.Load() != int32(1+i/2) {
				t.Errorf("%d uploads are aborted after call %d", aborted.Load(), i)
			}
		}
	})
	t.Run("B3062 a page is one request", func(t *testing.T) {
		var requests atomic.Int32
		page, err := behind(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			var keys strings.Builder
			n := requests.Add(1)
			for i := range 1000 {
				fmt.Fprintf(&keys, "<Contents><Key>faults/index/%d%03d</Key></Contents>", n, i)
			}
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>x</NextContinuationToken>%s</ListBucketResult>", n < 3, &keys)
		}).Page(ctx, "index/", "")
		if err != nil || len(page.Names) != 1000 || !page.More || requests.Load() != 1 {
			t.Errorf("%d requests brought %d names, more: %v, %v", requests.Load(), len(page.Names), page.More, err)
		}
	})
}
