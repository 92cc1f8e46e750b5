// The "Keys and seals", "Checkpoints" and "Trust evidence" sections of docs/reference/formats.md.
import { createPublicKey, verify } from 'node:crypto';
import { H, Reader, number, require, shard, string } from './encoding.mjs';
import { controlRoster, genesis as readGenesis } from './structures.mjs';

const DIRECTORY = -1n;
const KEY_EPOCH_BITS = 24n;
const MAX_PATH = 24;
const FIELD = (1n << 255n) - 19n;
const SMALL_ORDER = [0n, 1n, 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n];

function isWeak(key) {
  const y = BigInt.asUintN(255, BigInt(`0x${Buffer.from(key).reverse().toString('hex')}`));
  return y >= FIELD || SMALL_ORDER.includes(y) || SMALL_ORDER.includes(FIELD - y);
}

export function isSignature(signature, key, digest) {
  const jwk = { kty: 'OKP', crv: 'Ed25519', x: key.toString('base64url') };
  return !isWeak(key) && verify(null, digest, createPublicKey({ format: 'jwk', key: jwk }), signature);
}

/** What is known of a cluster once grounds have been verified. The constructor throws if they do not hold. */
export class Grounds {
  #cluster;
  #authorities;
  #root;

  constructor(grounds, root) {
    this.#root = root;
    const genesis = Reader.whole(grounds.genesis, readGenesis);
    const authority = genesis.authorities[0]?.key;
    const founders = genesis.placements[0]?.generations[0]?.voters;
    require(authority && founders, 'the genesis has no authority or no directory');
    this.#cluster = H('hw1.genesis', grounds.genesis);
    require(root.cluster?.equals(this.#cluster) || root.authority?.equals(authority), 'it is from another cluster');

    require(root.authorityKeys.get(0n)?.equals(authority) ?? true,
      'authority 0 is not the one that the trust root names');
    this.#authorities = [authority];
    for (const succession of grounds.successions) this.#succeed(succession);

    const directory = grounds.handovers.reduce(
      (current, handover) => this.#handOver(current, handover), { generation: 0n, members: founders });
    const statement = H('hw1.attestation', this.#cluster, grounds.attestation.encoded);
    this.#requireMajority(grounds.seals, directory.members, statement, 'the attestation');
    this.#requireAsManyAsNow(directory, grounds.seals, 'the attestation');
    this.attestation = grounds.attestation;
  }

  requireCheckpoint({ claim, seals }) {
    const what = `the checkpoint of shard ${claim.shard}`;
    const voters = this.#voters(claim);
    this.#requireMajority(seals, voters, this.#statement(claim), what);
    const { seats } = this.attestation;
    const next = seats[seats.findIndex((each) => each.voters === voters) + 1];
    const orderedAt = next?.voters.length === 0 ? next.generation : 0n;
    require(orderedAt > this.#root.version || this.#countInForce(voters, seals) >= this.#root.shardSigners,
      `${what} is by fewer nodes than shards have needed since they grew`);
  }

  /** The rule for one shard's ends, in the "Exports" section. */
  requireEnds(claim, challenge, ends) {
    const what = `the end of shard ${claim.shard}`;
    const voters = this.#voters(claim);
    for (const { position, timeMillis, seal } of ends) {
      const statement = H('hw1.end', this.#cluster, this.attestation.tenantId, string(challenge), number(claim.shard),
        position.encoded, number(timeMillis));
      require(voters.includes(seal.signer.node), `${what} is sealed by a node that is not a member`);
      require(this.#verifies(seal, statement), `a seal on ${what} does not verify`);
      require(position.index <= claim.position.index,
        `shard ${claim.shard} ends early: node ${seal.signer.node} held entry ${position.index}`);
    }
    this.#requireSigners(ends.map(({ seal }) => seal), voters, what);
  }

  origin(of) {
    return H('hw1.origin', this.#cluster, shard(of));
  }

  #voters(claim) {
    const seats = this.attestation.seats.find((s) => s.shard === claim.shard && s.generation === claim.generation);
    require(seats, "the attestation does not give the members of the checkpoint's generation");
    return seats.voters;
  }

  entryHash(h) {
    return H('hw1.entry', this.#cluster,
      shard(h.shard), number(h.term), number(h.index), h.previous, h.ownerTag, h.bodyDigest);
  }

  #succeed(succession) {
    const epoch = this.#authorities.length;
    const named = this.#root.authorityKeys.get(BigInt(epoch))?.equals(succession.key);
    const beginsEra = epoch > 1 && this.#authorities[epoch - 1].equals(this.#authorities[epoch - 2]);
    require(
      succession.node === 0n && succession.rank === BigInt(epoch) << KEY_EPOCH_BITS
        && ((beginsEra && named) || this.#enrolledBy(succession, this.#authorities[epoch - 1])),
      `authority ${epoch} is not endorsed by the one before it`);
    require(named ?? true,
      `authority ${epoch} is not the one that the trust root names`);
    this.#authorities.push(succession.key);
  }

  #handOver(current, { header, body, following, checkpoint }) {
    const roster = controlRoster(new Reader(body));
    require(header.shard === DIRECTORY && header.bodyDigest.equals(H('hw1.control', body)),
      "a handover's body is not that of its header");
    let last = header;
    for (const next of following) {
      require(next.previous.equals(this.entryHash(last)), "a handover's headers are not a chain");
      last = next;
    }
    const { claim } = checkpoint;
    const { term, index, hash } = claim.position;
    require(
      claim.shard === DIRECTORY && claim.generation === current.generation
        && term === last.term && index === last.index && hash.equals(this.entryHash(last)),
      "a handover's checkpoint is for another entry or generation");
    const named = this.#root.directoryMembers.get(roster.target);
    require(!named || named.join() === roster.incoming.join(), 'a handover is to members that the trust root denies');
    this.#requireMajority(checkpoint.seals, current.members, this.#statement(claim), 'a handover', Boolean(named));
    if (!named) this.#requireAsManyAsNow(current, checkpoint.seals, 'a handover');
    require(roster.target > current.generation, 'a handover leads to no later generation');
    return { generation: roster.target, members: roster.incoming };
  }

  #requireAsManyAsNow({ generation, members }, seals, what) {
    const holders = this.#root.directoryMembers.get(this.#root.directoryGeneration) ?? [];
    require(generation >= this.#root.directoryGeneration || this.#countInForce(members, seals) * 2 > holders.length,
      `${what} is by fewer nodes than the directory has needed since it grew`);
  }

  #countInForce(voters, seals) {
    return voters.filter((node) => seals.some(({ signer }) => signer.node === node && !this.#root.isRetired(signer))).length;
  }

  #statement(claim) {
    return H('hw1.checkpoint', this.#cluster, claim.encoded);
  }

  #requireMajority(seals, voters, statement, what, retiredKeysCount = false) {
    require(seals.every((seal) => this.#verifies(seal, statement)), `a seal on ${what} does not verify`);
    this.#requireSigners(seals, voters, what, retiredKeysCount);
  }

  #requireSigners(seals, voters, what, retiredKeysCount = false) {
    const areMajority = (some) =>
      voters.filter((voter) => some.some((seal) => seal.signer.node === voter)).length * 2 > voters.length;
    require(areMajority(seals), `${what} is not sealed by a majority`);
    require(retiredKeysCount || areMajority(seals.filter((seal) => !this.#root.isRetired(seal.signer))),
      `${what} rests on retired keys; if it is honest, the cluster will issue it again`);
  }

  #verifies({ signer, signature, turns, path }, statement) {
    const authority = this.#authorities[Number(signer.rank >> KEY_EPOCH_BITS)];
    if (!authority || !this.#enrolledBy(signer, authority)) return false;
    if (path.length > MAX_PATH || turns >> BigInt(path.length) !== 0n) return false;
    const root = path.reduce(
      (below, sibling, i) =>
        (turns >> BigInt(i)) & 1n ? H('hw1.branch', sibling, below) : H('hw1.branch', below, sibling),
      statement);
    return isSignature(signature, signer.key,
      H('hw1.seal', this.#cluster, number(signer.node), number(signer.rank), root));
  }

  #enrolledBy({ node, rank, key, signature }, authority) {
    return isSignature(signature, authority, H('hw1.enrolment', this.#cluster, number(node), number(rank), key));
  }
}
