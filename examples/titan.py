"""torchtitan with partial restart. It takes torchtitan's own configuration and options.

    firstfault run --elastic --local-hosts 2 --spares 1 --nproc-per-node 8 --tp 8 \\
        examples/titan.py --job.config-file llama3_8b.toml
"""

from torchtitan.train import main

from firstfault.integrations.torchtitan import Trainer


class ElasticTrainer(Trainer):
    """Your own changes go here, as in a subclass of torchtitan's."""


if __name__ == "__main__":
    main(ElasticTrainer)
