from firstfault.cli.main import main

main()
