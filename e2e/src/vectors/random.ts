/** Random numbers and vectors that repeat from a seed. */
export class Random {
  constructor(private state: number) {}

  /** From 0 to just under 1, by the generator of Park and Miller. */
  next(): number {
    this.state = (this.state * 48_271) % 2_147_483_647;
    return this.state / 2_147_483_647;
  }

  below(limit: number): number {
    return Math.floor(this.next() * limit);
  }

  pick<T>(choices: readonly [T, ...T[]]): T {
    return choices[this.below(choices.length)] as T;
  }

  vector(dimensions: number): number[] {
    return Array.from({ length: dimensions }, () => this.next() * 2 - 1);
  }

  /** Makes vectors that lie in clusters, as the embeddings of texts on a few topics do. */
  embedder(dimensions: number, clusters = 50): () => number[] {
    const centres = Array.from({ length: clusters }, () => this.vector(dimensions));
    return () => (centres[this.below(clusters)] ?? []).map((x) => x + this.next() - 0.5);
  }
}

export const asBlob = (vector: number[]) => Buffer.from(Float32Array.from(vector).buffer);
