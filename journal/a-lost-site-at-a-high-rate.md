# A lost site at a high rate

- **Topic:** Execution and state
- **Summary:** Runs on 28 machines at three sites, before and after the changes to the links and the gate.

**The questions,** written before any machine was started. One machine cannot answer them: it has too few cores for these rates, and its injector delays messages above TCP, so a cold connection costs nothing there.

1. When the leaders' site is cut off for a minute at 100,000 a second, what does `709bc6a5` cost, and which of its five known causes are left in today's code?
2. What does each change gain, with patient wallets that resend and with impatient ones?
3. What is the first limit at 150,000 a second, with 100 million wallets and 1,000 banks?

The smallest cluster for them is `scripts/hosts/lost-site.txt`.
