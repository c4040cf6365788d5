"""Megatron-LM's real loop on the CPU, against its own run under torchrun.

`make install-tests` puts a megatron-core that has that loop in PACKAGE. With MEGATRON_LM, which
`make test-megatron-lm` sets, these run a checkout's pretrain_gpt.py.
"""

import os
import re
import shutil
import sys
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

from tests.integrations.trainers import under_ddp, under_firstfault  # noqa: E402

PACKAGE = Path(sys.prefix, "megatron-lm")
CHECKOUT = os.environ.get("MEGATRON_LM")

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not (CHECKOUT or PACKAGE.exists()), reason="needs `make install-tests`"),
]

SCRIPT = "with_megatron_lm.py"
ROUNDING = 2e-5  # Adam moves each weight by up to 3e-3 a step
USUAL = """
    --num-layers 2 --hidden-size 32 --num-attention-heads 4 --seq-length 16
    --max-position-embeddings 16 --hidden-dropout 0 --attention-dropout 0
    --micro-batch-size 2 --lr 3e-3 --min-lr 1e-4 --lr-decay-style cosine
    --adam-eps 1e-4 --clip-grad 0.5 --mock-data --tokenizer-type NullTokenizer --vocab-size 63
    --log-interval 2 --eval-interval 6 --eval-iters 2 --save-interval 8 --save saved --load saved
    --num-workers 1 --dist-ckpt-optim-fully-reshardable
""".split()  # noqa: SIM905
ON_THE_CPU = """
    --transformer-impl local --distributed-backend gloo --use-cpu-initialization
    --no-gradient-accumulation-fusion --no-masked-softmax-fusion --no-persist-layer-norm
    --no-rope-fusion --no-bias-gelu-fusion --no-bias-dropout-fusion
""".split()  # noqa: SIM905
SHARDED = "--use-distributed-optimizer", "--overlap-grad-reduce", "--overlap-param-gather"
EXPERTS = """
    --num-experts 4 --moe-router-topk 2 --moe-router-score-function sigmoid --disable-bias-linear
    --moe-router-enable-expert-bias --moe-router-bias-update-rate 1e-2 --moe-aux-loss-coeff 1e-1
    --moe-z-loss-coeff 1e-2 --moe-token-dispatcher-type allgather
""".split()  # noqa: SIM905
FIGURES = "consumed samples|learning rate|global batch size|loss|loss value|grad norm"


@pytest.fixture(autouse=True)
def package(monkeypatch):
    if not CHECKOUT:
        monkeypatch.setenv("PYTHONPATH", str(PACKAGE), prepend=os.pathsep)


def logged(folder):
    """Each line of the log, by its iteration and its kind. One that a restart repeats is there twice."""
    found = re.findall(
        r"((?:validation loss at )?iteration +\d+(?:/| on \w+| \|))(.*)",
        (folder / "said").read_text(),
    )
    figures = re.compile(rf"(\w*(?:{FIGURES})): +([-+.\dE]+)")
    return [(key, {k: float(v) for k, v in figures.findall(line)}) for key, line in found]


def saved(folder, iteration):
    from torch.distributed import checkpoint

    folder = folder / f"saved/iter_{iteration:07}"
    kinds = checkpoint.FileSystemReader(folder).read_metadata().state_dict_metadata.items()
    state = {name: torch.empty(kind.size) for name, kind in kinds if hasattr(kind, "size")}
    checkpoint.load(state, checkpoint_id=folder, no_dist=True)
    assert any("exp_avg" in name for name in state)
    return state


def compare(ours, theirs, last, repeats=0):
    lines, right = logged(ours), dict(logged(theirs))
    assert {key for key, _ in lines} == right.keys() and len(right) > last // 2
    assert len(lines) <= len(right) + repeats
    for key, figures in lines:
        wanted = dict(right[key])
        assert figures.pop("grad norm", 0) == pytest.approx(wanted.pop("grad norm", 0), abs=1.1e-3)
        assert figures and figures == pytest.approx(wanted, rel=1e-5)
    names = [{each.name for each in side.glob("saved/[il]*")} for side in (ours, theirs)]
    assert names[0] == names[1]
    assert (ours / "saved/latest_checkpointed_iteration.txt").read_text() == str(last)
    torch.testing.assert_close(saved(ours, last), saved(theirs, last), rtol=0, atol=ROUNDING)


def ramp():
    """Of 8 samples, and then of 16, for 24 iterations."""
    old = CHECKOUT and Path(CHECKOUT, "megatron/training/training.py").read_text()
    if old and "step_batch_size_schedule" not in old:
        return (
            "--rampup-batch-size",
            "8",
            "8",
            "48",
            "--train-samples=336",
            "--global-batch-size=16",
        )
    return (
        "--step-batch-size-schedule=0:8 768:16",
        "--train-samples=336",
        "--eval-global-batch-size=4",
    )


def test_it_trains_and_logs_the_same_through_a_kill_a_freeze_and_a_full_restart(tmp_path):
    given = *USUAL, *ON_THE_CPU, *SHARDED, *ramp()
    cues = "kill:pass:0:3", "await:pass:2:7", "pause:pass:1:11", "await:pass:2:13"
    cues += "kill 15:after:0:19", "kill 15:after:2:19"
    ours = under_firstfault(tmp_path / "ours", SCRIPT, *cues, *given, ranks=4, shape=["--tp=2"])
    compare(ours, under_ddp(tmp_path / "theirs", SCRIPT, *given, ranks=2), 24, repeats=3)


def test_experts_go_on_from_megatrons_checkpoint_and_a_standby_takes_over(tmp_path):
    given = *USUAL, *ON_THE_CPU, *EXPERTS, "--train-iters=18", "--global-batch-size=16"
    theirs, ours = tmp_path / "theirs", tmp_path / "ours"
    under_ddp(theirs, SCRIPT, *given, "--exit-interval=2", ranks=1)
    shutil.copytree(theirs, ours)
    cues = "kill:eval:0:5", "await:pass:1:9", "kill:save:1:16"
    under_firstfault(ours, SCRIPT, *cues, *given, ranks=2, standby=1)
    # Megatron-LM 0.16 logs only its last rank's share of the z-loss.
    is_old = (
        CHECKOUT and not Path(CHECKOUT, "megatron/core/transformer/moe/moe_logging.py").exists()
    )
    compare(ours, under_ddp(theirs, SCRIPT, *given, ranks=1 if is_old else 2), 18)


def test_tensor_and_pipeline_parallelism_in_bf16_through_a_kill(tmp_path):
    given = *USUAL, *ON_THE_CPU, *SHARDED, "--train-iters=8", "--global-batch-size=8", "--bf16"
    given += "--tensor-model-parallel-size=2", "--pipeline-model-parallel-size=2", "--num-workers=0"
    cues, shape = ("kill:pass:7:2", "await:pass:0:4"), ["--tp=2", "--pp=2", "--nproc-per-node=2"]
    ours = under_firstfault(tmp_path / "ours", SCRIPT, *cues, *given, ranks=4, shape=shape)
    compare(ours, under_ddp(tmp_path / "theirs", SCRIPT, *given, ranks=4), 8)


def test_torchrun_goes_on_from_its_checkpoint_and_is_not_overwritten_afterwards(tmp_path):
    given = *USUAL, *ON_THE_CPU, *SHARDED, "--global-batch-size=4", "--lr-decay-iters=8"
    given += "--override-opt_param-scheduler", "--save-interval=2", "--save-retain-interval=4"
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    under_firstfault(ours, SCRIPT, *given, "--train-iters=6", ranks=2)
    assert {each.name[-1] for each in ours.glob("saved/iter_*")} == {"4", "6"}
    for folder in ours, theirs:
        under_ddp(folder, SCRIPT, *given, "--train-iters=8", ranks=1)
    assert len(logged(ours)) < len(logged(theirs))
    torch.testing.assert_close(saved(ours, 8), saved(theirs, 8), rtol=0, atol=ROUNDING)
    under_firstfault(ours, SCRIPT, *given, "--train-iters=9", ranks=2, refusal="without firstfault")


def test_it_fine_tunes_with_the_default_batch_and_a_check_of_hashes_in_a_rerun(tmp_path):
    """The rerun has half the ranks, and so would have half of Megatron's default batch."""
    given = *USUAL, *ON_THE_CPU, *SHARDED, "--lr-decay-iters=8", "--override-opt_param-scheduler"
    base = under_ddp(tmp_path / "base", SCRIPT, *given, "--train-iters=8", ranks=1)
    given += "--finetune", f"--load={base / 'saved'}", "--num-workers=0"
    given += ("--check-weight-hash-across-dp-replicas-interval=100",)
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    for ranks, iterations in (4, 2), (2, 4):
        length = f"--train-iters={iterations}"
        under_firstfault(ours, SCRIPT, *given, length, ranks=ranks, shape=["--tp=2"])
    under_ddp(theirs, SCRIPT, *given, "--train-iters=4", ranks=4)
    ended, wanted = (dict(logged(each)) for each in (ours, theirs))
    assert len(ended) > 1 and all(ended[key] == pytest.approx(wanted[key], 1e-3) for key in ended)
    torch.testing.assert_close(saved(ours, 4), saved(theirs, 4), rtol=0, atol=ROUNDING)


def test_arguments_that_cannot_be_honoured_are_refused_by_name(tmp_path):
    given = *USUAL, *ON_THE_CPU, "--train-iters=4", "--global-batch-size=16"
    given += "--exit-interval=2", "--dataloader-type=cyclic"
    under_firstfault(tmp_path, SCRIPT, *given, ranks=1, refusal="--exit-interval")
    assert "--dataloader-type cyclic" in (tmp_path / "said").read_text()
