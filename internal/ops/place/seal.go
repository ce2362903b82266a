package place

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/harrowgate/tappet/internal/typed/textfile"
)

// A sealed object is a zstd stream, inside an age file if there is a key. So `age -d -i KEY | zstd -d` opens it.

// NoKey is how a user says that objects are not to be encrypted.
const NoKey = "none"

// A PublicKey seals objects. The zero PublicKey compresses them, and does not encrypt them.
type PublicKey struct{ recipients []age.Recipient }

// ErrSecretKey is for one that was given in place of a public key.
var ErrSecretKey = errors.New("that is a secret key; give its public key, which begins with age1, and keep the secret one for restoring")

var secretKey = regexp.MustCompile(`(?i)(AGE-SECRET-KEY-)[\w-]+`)

// HasSecretKey reports whether a text has one anywhere.
func HasSecretKey(text string) bool { return secretKey.MatchString(text) }

// ParsePublicKey reads NoKey, or age public keys with commas between them. Any one of their secret keys opens an object.
func ParsePublicKey(text string) (PublicKey, error) {
	if text == NoKey {
		return PublicKey{}, nil
	}
	if HasSecretKey(text) {
		return PublicKey{}, ErrSecretKey
	}
	recipients, err := age.ParseRecipients(strings.NewReader(strings.ReplaceAll(text, ",", "\n")))
	if err != nil {
		return PublicKey{}, fmt.Errorf("a key is an age public key, which begins with age1, or the word %s: %w", NoKey, err)
	}
	if _, err := age.Encrypt(io.Discard, recipients...); err != nil { // A classic key and a post-quantum one both parse, for example.
		return PublicKey{}, fmt.Errorf("nothing can be encrypted to these keys: %w", err)
	}
	return PublicKey{recipients}, nil
}

// Encrypts reports whether there is a key.
func (k PublicKey) Encrypts() bool { return len(k.recipients) > 0 }

// An encoder takes megabytes to set up, and a node seals an object every second.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true)) // the options are valid
	return encoder
}}

// Seal writes to w the sealed form of what fill writes.
func (k PublicKey) Seal(w io.Writer, fill func(io.Writer) error) error {
	if !k.Encrypts() {
		return compress(w, fill)
	}
	encrypted, err := age.Encrypt(w, k.recipients...)
	if err != nil {
		return err
	}
	if err := compress(encrypted, fill); err != nil {
		return err
	}
	return encrypted.Close()
}

func compress(w io.Writer, fill func(io.Writer) error) error {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(w)
	if err := fill(encoder); err != nil {
		return err
	}
	return encoder.Close()
}

// SecretKeys open sealed objects. The zero SecretKeys open only those that are not encrypted.
type SecretKeys struct{ identities []age.Identity }

// A key that was pasted often has these beside it.
var edgeSpaces = regexp.MustCompile(`(?m)^[ \t]+|[ \t]+$`)

// ReadSecretKeys reads a file of the form that age-keygen writes. It may hold several keys.
func ReadSecretKeys(path string) (SecretKeys, error) {
	if HasSecretKey(path) {
		return SecretKeys{}, errors.New("that is the secret key itself; give the name of a file that has it")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return SecretKeys{}, err
	}
	identities, err := age.ParseIdentities(strings.NewReader(edgeSpaces.ReplaceAllString(string(text), "")))
	if err != nil {
		return SecretKeys{}, fmt.Errorf("%s is not a file of age secret keys, whose lines begin with AGE-SECRET-KEY-", path) // age's error may quote the file
	}
	return SecretKeys{identities}, nil
}

// NewKeys makes a secret key and its public key, both as text.
func NewKeys() (secret, public string, _ error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", "", err
	}
	return identity.String(), identity.Recipient().String(), nil
}

var (
	// ErrNeedsKey means that an object is encrypted, and no secret key was given.
	ErrNeedsKey = errors.New("it is encrypted; give the file of its secret key with --key-file")
	// ErrWrongKey means that an object is encrypted to some other key.
	ErrWrongKey = errors.New("it is encrypted to another key than those in --key-file")
)

const (
	ageHeader      = "age-encryption.org/"
	zstdMagicBytes = 4
)

// Unseal passes the contents of a sealed object to parse. It succeeds only if all of the object is undamaged, whether parse has read all or not.
func (k SecretKeys) Unseal(sealed io.Reader, parse func(io.Reader) error) error {
	compressed := bufio.NewReaderSize(sealed, 64<<10)
	if start, _ := compressed.Peek(len(ageHeader)); string(start) == ageHeader { // an error comes again below
		if len(k.identities) == 0 {
			return ErrNeedsKey
		}
		decrypted, err := age.Decrypt(compressed, k.identities...)
		if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
			return ErrWrongKey
		} else if err != nil {
			return err
		}
		compressed = bufio.NewReader(decrypted)
	}
	// The decoder would take a stream that breaks off before its first frame for an empty one.
	if _, err := compressed.Peek(zstdMagicBytes); err != nil {
		return fmt.Errorf("it is cut short: %w", err)
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	if err := decoder.Reset(compressed); err != nil {
		return err
	}
	if err := parse(decoder); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, decoder)
	return err
}

// With a concurrency of 1 a decoder starts no goroutine, so it need not be closed.
var decoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // the option is valid
	return decoder
}}
