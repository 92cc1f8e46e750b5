// The "Keys and seals", "Checkpoints" and "Grounds" sections of docs/formats.md.
import { createPublicKey, verify } from 'node:crypto';
import { H, Reader, number, require, shard } from './encoding.mjs';
import { controlRoster, genesis as readGenesis } from './structures.mjs';

const DIRECTORY = -1n;
const KEY_EPOCH_BITS = 24n;
const MAX_PATH = 24;

function isSignature(signature, key, digest) {
  const jwk = { kty: 'OKP', crv: 'Ed25519', x: key.toString('base64url') };
  return verify(null, digest, createPublicKey({ format: 'jwk', key: jwk }), signature);
}

/** What is known of a cluster once grounds have been verified. The constructor throws if they do not hold. */
export class Grounds {
  #cluster;
  #authorities;

  /** `root` is `{cluster}` or `{authority}`, each 32 bytes. */
  constructor(grounds, root) {
    const genesis = Reader.whole(grounds.genesis, readGenesis);
    const authority = genesis.authorities[0]?.key;
    const founders = genesis.placements[0]?.generations[0]?.voters;
    require(authority && founders, 'the genesis has no authority or no directory');
    this.#cluster = H('hw1.genesis', grounds.genesis);
    require(root.cluster?.equals(this.#cluster) || root.authority?.equals(authority), 'it is from another cluster');

    this.#authorities = [authority];
    for (const succession of grounds.successions) this.#succeed(succession);

    const directory = grounds.handovers.reduce(
      (current, handover) => this.#handOver(current, handover), { generation: 0n, members: founders });
    const statement = H('hw1.attestation', this.#cluster, grounds.attestation.encoded);
    this.#requireMajority(grounds.seals, directory.members, statement, 'the attestation');
    this.attestation = grounds.attestation;
  }

  requireCheckpoint(checkpoint) {
    const { claim } = checkpoint;
    const seats = this.attestation.seats.find((s) => s.shard === claim.shard && s.generation === claim.generation);
    require(seats, "the attestation does not give the members of the checkpoint's generation");
    this.#requireCheckpointBy(checkpoint, seats.voters, 'the checkpoint');
  }

  entryHash(h) {
    return H('hw1.entry', this.#cluster,
      shard(h.shard), number(h.term), number(h.index), h.previous, h.ownerTag, h.bodyDigest);
  }

  #succeed(succession) {
    const epoch = this.#authorities.length;
    require(
      succession.node === 0n && succession.rank === BigInt(epoch) << KEY_EPOCH_BITS
        && this.#enrolledBy(succession, this.#authorities[epoch - 1]),
      `authority ${epoch} is not endorsed by the one before it`);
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
    this.#requireCheckpointBy(checkpoint, current.members, 'a handover');
    require(roster.target > current.generation, 'a handover leads to no later generation');
    return { generation: roster.target, members: roster.incoming };
  }

  #requireCheckpointBy({ claim, seals }, voters, what) {
    this.#requireMajority(seals, voters, H('hw1.checkpoint', this.#cluster, claim.encoded), what);
  }

  #requireMajority(seals, voters, statement, what) {
    require(seals.every((seal) => this.#verifies(seal, statement)), `a seal on ${what} does not verify`);
    const signed = voters.filter((voter) => seals.some((seal) => seal.signer.node === voter));
    require(signed.length * 2 > voters.length, `${what} is not sealed by a majority`);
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
