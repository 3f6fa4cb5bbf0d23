# What a written record costs
