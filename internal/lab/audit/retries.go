package audit

import "github.com/kestrel-perps/kestrel/client"

// checkRetriesShown checks what fingerprints overlook: a stop from version 8 shows a retry_reverts of 0 if it was sent one, and only then.
func (j *judge) checkRetriesShown(s *story) {
	q := s.spec
	if q == nil || q.Trigger == nil || q.Once || s.last == nil || s.last.Content == 0 || s.mayBeFrom7 || s.lost != nil {
		return
	}
	if sent := q.RetryReverts == uint8(client.NoRetries); sent != s.last.NoRetries {
		j.violate(notLinearizable, s.key, "a retry_reverts of 0 was sent: %t, and is shown: %t", sent, s.last.NoRetries)
	}
}
