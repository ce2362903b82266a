package place

import (
	"errors"
	"regexp"
)

// Other tools take a bucket's credentials as in s3://KEY:SECRET@bucket. A secret may have slashes in it.
var userInfo = regexp.MustCompile(`(?i)((?:s3\w*|https?)://)[^/@\s]*:[^@\s]*@`)

var errCredentials = errors.New("the name of a place must hold no credentials; write s3://bucket/prefix, and set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")

// CheckNoSecret is for a text that is about to be sent or stored. Its error quotes nothing.
func CheckNoSecret(text string) error {
	switch {
	case HasSecretKey(text):
		return ErrSecretKey
	case userInfo.MatchString(text):
		return errCredentials
	}
	return nil
}

// HideSecrets is for a text that may be logged.
func HideSecrets(text string) string {
	return userInfo.ReplaceAllString(secretKey.ReplaceAllString(text, "$1***"), "$1***@")
}
