"""The top of a Lightning script, which runs under torchrun's DDP or under firstfault."""

TOP = """
    import warnings
    warnings.simplefilter("ignore")
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint
    from torch.utils.data import DataLoader, TensorDataset
    from firstfault.integrations.lightning import Strategy

    lightning.seed_everything(3, verbose=False)
    X = torch.randn(96, 8)
    loader = DataLoader(TensorDataset(X, X.sum(1, keepdim=True)), batch_size=4)

    class Module(lightning.LightningModule):
        def __init__(self, rate=0.01):
            super().__init__()
            self.save_hyperparameters()
            self.layers = build()

        def training_step(self, batch, index):
            return (self.layers(batch[0]) - batch[1]).square().mean()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), self.hparams.rate)

    def make_trainer(**options):
        quiet = {"enable_progress_bar": False, "enable_model_summary": False, "logger": False}
        strategy = "ddp" if DDP else Strategy()
        return lightning.Trainer(
            strategy=strategy, accelerator="cpu", devices=2, **quiet | options
        )
"""
