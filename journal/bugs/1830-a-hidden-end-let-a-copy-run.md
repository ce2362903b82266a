# B1830: a long pipeline ran twice if the end of its connection was stuck behind it

**Who found it.** A model that was fixing [B1730](1730-a-reply-crosses-a-timeout.md), by asking when the end of a connection can come after its copy.

**How it showed.** A client sent 40,000 commands, which were served steadily. It read every reply until its timeout, closed, and sent them again. The first write ran twice.

**Cause.** The client's kernel still had part of the pipeline to send, so the end of the connection waited behind that. Nothing was unread, so no reset came until the next reply. The connection was not silent, and had no mark when the copy came.

**Fix.** While a volley of 0.85 s has unread input, an equal volley is held until a later reply to the first has brought no reset. To mark it instead would refuse equal bulk loads on a healthy cluster.

**Cost.** Such an equal volley begins 0.1 to 1.2 s later.

**Tests.** `forward.TestAPipelineWhoseEndIsStuckWhileItIsServedIsNotRunAgain` and `sim.TestAPipelineWhoseEndIsStuckBehindItsInput`.
