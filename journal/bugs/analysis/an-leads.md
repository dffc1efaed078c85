# The last leads of the analysis report

**Found by** a model tester, who had not reproduced them. NE19, NE20, NE21, NE28 and the duplicate payload sizes have the others.

**Events of a damaged capture depended on `forward_payload`.** A seeded test that changes one byte in a tenth of the packets reproduced it in
3 of 300 captures. The filter skipped the body of any head whose first line began or ended with `HTTP/1.`, while the decoder refused that
line and took the skipped body for a loss. The filter now accepts only start lines that the decoder surely does, which costs the
forwarding of such connections. The rest is in `journal/bugs/analysis/payload-filter-after-head.md`.
Test: `PacketLoss.PayloadFilterChangesNoEventAfterADamagedStartLine`.

**One of 6,000 loss-free connections lost its last request.** `PacketLoss.ReorderingAfterTheHandshakeLosesNoRequestOrStatus` has `Expect`, tiny
segments and reordering, and passes with 2,500 seeds of nine HTTP/1 connections each. The original input is lost, so AN21 is only its probable cause.

**Anonymous FTP gives no `login` event.** That is intended, and docs/results.md says so.
