# A header for web3.py

- **Topic:** Wallets and the public ports
- **Summary:** Leave the latest block's hashes out only at a URL that asks for it.
- **Overturned by:** [wallets-beside-large-blocks](wallets-beside-large-blocks.md)

**Problem.** A payment by web3.py downloaded 354 kB beside 1,500 a second, and the aim was 250. It reads the latest block three times, for the base fee and the gas limit, and each read lists about 3,000 hashes.

| Option | Verdict |
| --- | --- |
| Better compression | The hashes are 288 kB as raw bytes. |
| An empty list of transactions at `/wallet` | That is a false answer. |
| No such field at `/wallet` | ethers needs it. |
| **No such field at a URL of its own, `/wallet/brief`** | Chosen. A web3.py program that wants the field gets an error, and a block that is named by number is whole. |

Through a front, one payment took 357.7 kB at `/wallet` and 6.7 kB at `/wallet/brief`, with 13 calls at each. The price is a second URL to explain.
