package place_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestADirectoryIsAPlace(t *testing.T) {
	checkPlace(t, place.Directory(filepath.Join(t.TempDir(), "not", "yet")))
}

// B3061.
func TestWhatAKilledWriterLeftInADirectoryCanBeDeleted(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"." + rand.Text(), ".snapshot", "piece"} {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	must(t, place.Directory(filepath.Dir(dir)).DeleteUnfinished(t.Context(), filepath.Base(dir)+"/"))
	if left, err := os.ReadDir(dir); err != nil || len(left) != 2 || left[0].Name() != ".snapshot" {
		t.Errorf("the directory has %v, %v", left, err)
	}
}

func TestABucketIsAPlace(t *testing.T) {
	service := placetest.StartS3(t)
	must(t, service.Open(t, "one/two-more").Create(t.Context(), "neighbour", nil))
	checkPlace(t, service.Open(t, "one/two/"))

	service.SecretKey = "wrong"
	if _, err := service.Open(t, "one").Get(t.Context(), "a"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a wrong secret gave %v", err)
	}
}

func checkPlace(t *testing.T, p place.Place) {
	ctx := t.Context()
	lists := func(prefix string, want ...place.Object) {
		t.Helper()
		if got, err := p.List(ctx, prefix); err != nil || !slices.Equal(got, want) {
			t.Errorf("the list of %q is %v, %v; want %v", prefix, got, err, want)
		}
	}
	lists("")
	if _, err := p.Get(ctx, "a/1"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("getting a missing object gave %v", err)
	}
	must(t, p.Create(ctx, "a/1", []byte("one")))
	if err := p.Create(ctx, "a/1", []byte("other")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create gave %v", err)
	}
	must(t, p.Put(ctx, "a-b", strings.NewReader("old value")))
	must(t, p.Put(ctx, "a-b", strings.NewReader("new")))

	large := make([]byte, 17<<20) // more than one part
	rand.Read(large)
	for name, broken := range map[string]error{"a/2": nil, "a/3": errors.New("the source failed"), "a/4": io.ErrUnexpectedEOF} {
		err := place.Write(ctx, p, name, func(w io.Writer) error {
			_, _ = w.Write(large)
			return broken
		})
		if !errors.Is(err, broken) {
			t.Errorf("writing %s gave %v, want %v", name, err, broken)
		}
	}
	if got, err := place.Read(ctx, p, "a/2"); err != nil || !bytes.Equal(got, large) {
		t.Errorf("the large object came back with %d bytes, %v", len(got), err)
	}
	ab, a1, a2 := place.Object{Name: "a-b", Bytes: 3}, place.Object{Name: "a/1", Bytes: 3}, place.Object{Name: "a/2", Bytes: int64(len(large))}
	lists("", ab, a1, a2)
	lists("a", ab, a1, a2)
	lists("a/", a1, a2)
	lists("a/1", a1)
	lists("b/")
	index := []string{"index/h1/0", "index/h1/2", "index/h2/0", "index/h2/2"}
	for _, name := range index {
		must(t, p.Create(ctx, name, nil))
	}
	for from, want := range map[[2]string][]string{
		{"index/", ""}: index, {"index/", "index/h1/0"}: index[1:], {"index/", "index/h1/~"}: index[2:], {"index/", "index/h2/~"}: nil,
		{"index/h1/", "index/h1/1"}: index[1:2], {"index/h1/", "index/h1/2"}: nil, {"index/h1/", "index/h1/9"}: nil,
	} {
		if page, err := p.Page(ctx, from[0], from[1]); err != nil || page.More || !slices.Equal(page.Names, want) {
			t.Errorf("the page of %q is %v, %v", from, page, err)
		}
	}
	must(t, p.DeleteUnfinished(ctx, "a/"))
	must(t, p.DeleteUnfinished(ctx, "b/"))
	must(t, p.Delete(ctx, "a/2"))
	must(t, p.Delete(ctx, "a/2"))
	lists("a/", a1)
}

func TestBadPlacesAreRefused(t *testing.T) {
	for _, where := range []string{"", "-", "host:/backups", "gs://bucket/x", "s3://", "s3:///x", "s3://bucket/a//b", "s3://bucket/../b"} {
		if place.Check(where) == nil {
			t.Errorf("%q is accepted", where)
		}
	}
	for want, service := range map[string]place.S3{
		"AWS_SECRET_ACCESS_KEY": {Endpoint: "http://127.0.0.1:1", AccessKey: "a"},
		"AWS_ENDPOINT_URL":      {Endpoint: "127.0.0.1:1", AccessKey: "a", SecretKey: "b"},
	} {
		if _, err := place.OpenS3("s3://bucket", service); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v, which does not name %s", service, err, want)
		}
	}
}

// B3035.
func TestKeysThatCannotBeUsedTogetherAreRefused(t *testing.T) {
	classic, _ := placetest.NewKeys(t)
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	quantum := identity.Recipient().String()
	for keys, usable := range map[string]bool{quantum: true, classic + "," + classic: true, classic + "," + quantum: false} {
		if _, err := place.ParsePublicKey(keys); (err == nil) != usable {
			t.Errorf("%.80s… gave %v", keys, err)
		}
	}
}

func TestSealing(t *testing.T) {
	public, file := placetest.NewKeys(t)
	_, otherFile := placetest.NewKeys(t)
	secret, err := place.ReadSecretKeys(file)
	must(t, err)
	other, err := place.ReadSecretKeys(otherFile)
	must(t, err)
	text := strings.Repeat("seat:14C sold to ann ", 1000)
	for _, name := range []string{public, place.NoKey} {
		key, err := place.ParsePublicKey(name)
		must(t, err)
		var buffer bytes.Buffer
		must(t, key.Seal(&buffer, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
		sealed := buffer.Bytes()
		var got []byte
		unseal := func(keys place.SecretKeys, sealed []byte) error {
			return keys.Unseal(bytes.NewReader(sealed), func(r io.Reader) (err error) { got, err = io.ReadAll(r); return err })
		}
		if err := unseal(secret, sealed); err != nil || string(got) != text || len(sealed) > len(text)/10 {
			t.Errorf("%d bytes were sealed to %d, and came back as %d, %v", len(text), len(sealed), len(got), err)
		}
		for i := range sealed {
			flipped := bytes.Clone(sealed)
			flipped[i] ^= 4
			if unseal(secret, sealed[:i]) == nil || unseal(secret, flipped) == nil && string(got) != text {
				t.Errorf("damage at byte %d of %d passes with key %s", i, len(sealed), name)
			}
		}
		if key.Encrypts() && (unseal(other, sealed) != place.ErrWrongKey || unseal(place.SecretKeys{}, sealed) != place.ErrNeedsKey) {
			t.Error("a wrong or missing key does not get its error")
		}
	}
	secretText, _, err := place.NewKeys()
	must(t, err)
	if _, err := place.ParsePublicKey(secretText); err == nil || strings.Contains(err.Error(), secretText) {
		t.Errorf("a secret key in place of a public one gave %v", err)
	}
}
